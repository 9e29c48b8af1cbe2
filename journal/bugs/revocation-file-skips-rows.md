# `revoke --file` skipped rows with mixed line ends

- **Found by** an independent model tester of the connectors.
- **Symptom.** With carriage returns and one line feed, only the last row was revoked, with exit code 0.
- **Cause.** Carriage returns ended rows only in a file with no line feed.
- **Fix.** Each lone carriage return ends a row.
- **Cost.** None.
- **Test.** `TestRevocationFileFormats`, `TestFaultMixedLineEndsSkipRowsSilently`.
