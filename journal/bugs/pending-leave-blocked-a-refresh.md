# A colleague's pending leave blocked a refresh

Found by an independent model tester of revocation.

**Symptom.** While only a leaving colleague's account shard was down, a revocation stayed pending and `Send` timed out.

**Cause.** Each commit of the SDK covers the service's proposals. Before it commits a leave, the leader asks that account whether the leaving device is revoked.

**Fix.** A refresh that fails for this reason gets a conflict with `omit_service_proposals`, and commits without them.

`Send` still waits for that shard, because the leave must be committed first. Deciding from the group shard's own minimum would end the wait, but would complete a thief's leave
whenever the seal is late too. The owner would then lose the group and its messages.
Two more ways were rejected without building them. Sending before the commit gives new messages to a user whose leave has returned.
Committing the leave as a provisional eviction needs the user's devices for the deposits, and only the same shard knows them.

**Cost.** The refresh first waits for the failed call, about 5 s.

**Test.** `TestRefreshDoesNotWaitForTheAccountOfALeavingUser`.
