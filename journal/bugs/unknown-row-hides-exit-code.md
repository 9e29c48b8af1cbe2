# An unknown row hid the exit code of the other rows

- **Found by** an independent model tester of the connectors.
- **Symptom.** The exit code was 4, although an existing device had not been revoked.
- **Cause.** The first failed row chose the exit code.
- **Fix.** Unknown rows are reported last.
- **Cost.** None.
- **Test.** `TestAdminCommands`, `TestFaultUnknownRowHidesExitCodeOfOtherRows`.
