# `korvel device receive` exited with 0 after a read error

- **Found by** an independent model tester of membership.
- **Symptom.** With a damaged store it printed 49 of 100 messages and no error.
- **Cause.** It ignored any error once its context was cancelled, and it reads stored events with a cancelled context.
- **Fix.** `printEventBatches` ignores only that context's own error (`cmd/korvel/device_group.go`).
- **Cost.** None.
- **Test.** `TestFaultReceiveExitsZeroAfterReadError`.
