# A group that a restore had lost could not be created again

**Found by** an independent model tester of clients' histories.

**Symptom.** `CreateGroupWithID` returned `ErrAlreadyMember` although `ListGroups` was empty.

**Cause.** The device refused every ID that it had seen.

**Fix.** After a removal it lets the service decide. With only that change, the creator's siblings lost the first messages, because they refused a second join
of epoch 0. They now accept one as the first record of a later incarnation.

**Cost.** The refusal of a former group's ID takes a request.

**Test.** `TestGroupThatARestoreLostCanBeCreatedAgain` in `internal/e2e`.
