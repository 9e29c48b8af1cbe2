# A restore lost a recovery that followed the end of a hold

**Found by** an independent model tester of the operator's tools, before holds were released.

**Symptom.** A hold ended after the backup, and the user recovered the account. After the restore, the account had no active device.

**Cause.** The replay checked the hold again, against the backup's retention clock.

**Fix.** A replay skips that check, because the ledger has only recoveries that were accepted.

**Cost.** None.

**Test.** `TestReplayKeepsARecoveryAfterAHoldThatTheBackupStillHas` in `internal/account`.
