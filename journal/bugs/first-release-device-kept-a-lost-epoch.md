# A device that 0.1.0 took past a restore stayed broken after its upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** A phone of 0.1.0 was connected after a restore that lost five commits. After its upgrade every call in the group failed with `GroupInfo has epoch 5, but epoch 7 exists`, and its refresh never finished.

**Cause.** 0.1.0 skips the RESTORE record, and stores a cursor of the new incarnation with the epoch of the lost history. The present SDK forgets that epoch only when its cursor enters an incarnation.

**Fix.** When a group's row of format 1 is decoded, a cursor at the RESTORE record steps back before it. A later cursor without secrets forgets its epoch.

**Failed attempt.** The second rule alone failed the test: 0.1.0 keeps the lost secrets until the next commit.

**Cost.** Such a group accepts an older GroupInfo once. If 0.1.0 has passed a later commit, the device reports a gap and no `EventRestored`. A store that 0.2.0 has written since is untested.

**After a proposal.** An independent model tester of the help desk found that a cursor which has passed only a proposal after the restore keeps the lost secrets. A commit of an earlier epoch
now makes such a group forget them (`TestFaultDeviceOfTheFirstReleasePassesARestoreAndAProposal`).

**Open.** Until another member commits, the device cannot refresh that group (`TestFaultLoneDeviceOfTheFirstReleasePassesARestoreAndAProposal`, an expected failure). Its row looks like that of a device that has
followed the restore, and a resync of all those would cause gaps.

**Test.** `TestFaultDeviceOfTheFirstReleasePassesARestore`.
