# `WatchRevocation` hung after a second restore

**Found by** an independent model tester of the operator's tools.

**Symptom.** It reported a revocation as pending until its deadline, while `GetRevocation` said done.

**Cause.** The device orders statuses by the incarnation that reopened them. The second restore lost that reopening, so the true status looked older.

**Fix.** A polled status replaces one from a higher incarnation that was known before the poll began.

**Cost.** None.

**Test.** `TestWatchRevocationReturnsAfterASecondRestore` in `internal/e2e`.
