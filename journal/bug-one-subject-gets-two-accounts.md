# One subject could get several accounts

**Found by** the model that designed the bindings, which recorded it as a limit.

**Symptom.** A subject that enrolled under four names at once got four accounts, so deactivating one left the others.

**Cause.** Each name selects its own shard, and each shard looked for the subject before any had created the account.

**Fix.** An enrolment first reserves the subject for its name, for 5 minutes, in the shard to which the subject hashes. A permanent reservation
would block a user whose enrolment failed before a rename.

**Cost.** One more Raft entry and one small row for each new account.

**Test.** `TestSubjectThatEnrolsUnderTwoNamesAtOnceGetsOneAccount` in `internal/e2e`.
