# A call refused a user who was just added again

- **Found by** CI, in one run of `TestFaultRemovedEventNamesWrongSender`.
- **Symptom.** After `AddMembers` had returned, the added device got `ErrNotMember` from `SyncGroup`. `Send` and each kind of commit did the same.
- **Cause.** A call asked the group for a join only if it began in an inactive group. One that applied the removal itself consulted only the account's index, which lags.
- **Fix.** No call refuses before it has asked the group for a join at its current cursor.
- **Cost.** One more round trip in the call that discovers a removal.
- **Test.** `TestCallThatAppliesARemovalFindsTheNextAddition`.
