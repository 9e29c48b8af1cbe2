# A refresh between the parts of a seal skipped the repair

**Found by** a model that read the code. Its fixer reproduced it in a test of the group service, not on real processes.

**Symptom.** A group that was refreshed after the first part of a seal, and before its own, required no repair of the revoked device's commits.

**Cause.** A seal has one part for each 1,024 groups of a shard, and the first raises the user's minimum. A refresh marked the revoked commits only below that minimum, and otherwise relied on the seal.
If the account's leader changes before the group's part, the next seal omits the group, whose leaf is no longer stale.

**Fix.** Such a refresh marks the commits of the devices that the minimum lacks, as the seal does. Rules version 5 selects that, so earlier log entries apply as before.

**Cost.** None measured. A refresh compares the user's recorded commits with the device list once more.

**Test.** `TestRevokedCommitRequiresARepairWhateverTheOrderOfSealAndRefresh`.
