# `EventRestored` was out of log order

**Found by** an independent model tester of clients' histories.

**Symptom.** A user who was removed after the backup got a gap that ended after the restore, and then `EventRestored`.

**Cause.** The event was inserted after a gap that spanned it.

**Fix.** That gap is split around the event.

**Cost.** None.

**Test.** `TestEventRestoredSplitsAGap` in `internal/e2e`.
