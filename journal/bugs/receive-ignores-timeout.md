# `korvel device receive` ignored `--timeout`

- **Found by** an independent model tester of the SDK.
- **Symptom.** It printed a whole inbox of 20,000 events.
- **Cause.** The loop had only the cancelled context with which it avoids waiting.
- **Fix.** It checks the command's context after each batch.
- **Cost.** None.
- **Test.** `TestReceiveEndsAtItsDeadline`, `TestFaultReceiveIgnoresTimeout`.
