# A failed check for a restore was reported as an invalid argument

- **Found by** an independent model tester of the core, twice in one random history.
- **Symptom.** `Send` and `UpdateLeaf` returned `ErrInvalidArgument` ("epoch is ahead") across a restore.
- **Cause.** After that refusal the device fetches the head, and retries if it shows a restore. It discarded any error of the fetch, which can include a
  read of the account, and returned the refusal. The history's attempts were not kept, so it is not known that this caused the tester's cases.
- **Fix.** The call returns the error of the fetch. There is no cost.
- **Wrong guess.** A restore that loses a rejoin, with an index that lags, does not cause it: `TestUpdateLeafAcrossARestoreThatHasLostTheRejoin` passes without the fix.
- **Test.** `TestInterruptedRestoreCheckIsNotAnInvalidArgument`, in which a proxy causes the refusal and fails the fetch.
