# A repeated `korvel device send` failed after the user's removal

**Found by** an independent model tester of the clients.

**Symptom.** With the idempotency key of a delivered message, the command exited with "not a member", so a script concluded that nothing was sent.

**Cause.** The command returned the error of `SyncGroup` before it called `SendWithKey`.

**Fix.** With a key, `ErrNotMember` of the sync is left to `SendWithKey`, which returns the position or the same error.

**Cost.** None.

**Test.** `TestFaultRepeatedSendCommandFailsAfterRemoval` in `faulttest/connectors`.
