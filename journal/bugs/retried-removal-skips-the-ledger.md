# A retried removal was acknowledged before any ledger had it

**Found by** an independent model tester of durability.

**Symptom.** The ledger volumes stalled and the group's leader was killed. `RemoveMembers` succeeded, and a restore readmitted the user.

**Cause.** Only the request that had appended the entry waited for the ledger, and a commit dropped even that error. A retry was answered from the history.

**Fix.** Every answer to a commit, a leave or a cancelled rejoin waits for the shard's ledger, in one place. That includes a conflict, after which the
author may find its change in another member's commit.

**Cost.** Those requests wait while any removal of the shard is being replicated, and for as long as a majority of its ledgers cannot store that removal.

**Test.** `TestRepeatedRemovalWaitsForTheLedger` in `internal/group/groupservice`.
