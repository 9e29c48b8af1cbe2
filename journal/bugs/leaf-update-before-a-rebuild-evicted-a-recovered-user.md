# A leaf update before a rebuild evicted a recovered user

**Found by** an independent model tester of the [fallback key](rebuild-evicts-a-recovered-user.md).

**Symptom.** After a restore, a member who had applied a lost commit called `UpdateLeaf` before the rebuild had finished. The commit covered the service's proposal to evict
a user who had recovered since the backup. It lacked the label `korvel rebuild`, so the messages until that user's return were a gap.

**Cause.** Only a device that kept its secrets in the restore, or started with secrets, knew that a rebuild might be pending. One that resynced or joined from a Welcome did not.

**Fix.** Every join or resync in a later incarnation sets the same check. The next ordinary commit then waits for the rebuild, or omits the service's proposals if it has already started.
A refresh never waits. It omits the proposals, and the service repeats them.

**Rejected.** A refusal by the service would make a rebuilder of 0.2.0, which sets no label, retry forever, and would cost a refresh a round trip.
Setting the check on a device without secrets would make its resync wait for the rebuild.

**Cost.** Once a deployment has been restored, a device's first commit after a join, creation or resync takes two more round trips, as it does after a restart.

**A second trigger.** A commit that only ends an epoch still covers the proposals if the check is set after that commit has started. `AddMembers` makes one for a user whose removal is proposed.
A [key update](../restored-evictions.md) now follows such an eviction (`TestFaultEpochEndBeforeTheRebuildEvictsARecoveredUser`).

**Tests.** `TestFaultCommitDuringTheRebuildEvictsARecoveredUser` and `TestFaultLeafUpdateAfterARestoreEvictsARecoveredUser` in `faulttest/history`.
