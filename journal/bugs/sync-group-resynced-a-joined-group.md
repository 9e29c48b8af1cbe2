# `SyncGroup` resynced a group that the device had just joined

- **Found by** an independent model tester of the SDK.
- **Symptom.** After an offline user was removed and added again, 13 to 20 of 80 returns made an external commit, and all members got `MemberResynced`.
- **Cause.** The call did not notice that background work had joined the group while it read the account.
- **Fix.** `attemptSharedResync` reads the state again before and after its backoff, and does nothing if the group is active or has a join to follow.
- **Cost.** None.
- **Test.** `TestFaultSyncGroupResyncsJoinedGroup`. `TestConcurrentCallsShareOneResync` covers concurrent callers of that function.
