# The status was healthy before a moved ledger was recorded

**Found by** an independent model tester of the ledger fixes.

**Symptom.** Node 3's ledger moved in under 3 s, `membership status` passed, and node 2 stopped at once. A revocation reached nodes 1 and 3, whose ledgers were
then lost. `resume` took node 2 and the former directory for a majority, and readmitted the device, in 8 of 10 runs.

**Cause.** The leader of an idle shard learns of the [new opening](ledger-of-a-copied-machine-counts.md) only by its 3 s probe, and then needs a tick. The status reported neither.

**Fix.** The leader cannot report what it does not know, so the restarted node does. Each of its replicas reports a wait until a leader names the store's present opening
as recorded in the copy of every other voter. A store that opens its files again after an error also takes a new opening ID; it had kept the old one, so a volume that was
exchanged under a running node was never recorded.

**Cost.** After a restart of under 3 s that changes no leader, the healthy status comes up to about 4 s later. One empty request for each voter after a start or an election. Serving does not wait.

**Tests.** `TestOpeningIsRecordedOnlyOnceTheFormerDirectoryIsExcluded` and `TestStoreHasANewOpeningAfterAFailure` in `internal/ledger`, and `TestFaultHealthyStatusPrecedesTheRecordOfAMove`.
