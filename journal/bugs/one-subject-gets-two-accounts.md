# One subject could get several accounts

**Found by** the model that designed the bindings, which recorded it as a limit.

**Symptom.** A subject that enrolled under four names at once got four accounts, so deactivating one left the others.

**Cause.** Each name selects its own shard, and each shard looked for the subject before any had created the account.

**Fix.** An enrolment first reserves the subject for its user ID, for 15 s, in the shard to which the subject hashes. Other names retry meanwhile.
The first version refused them for 5 minutes, and a tester showed that a user who was renamed after a failed enrolment then got a false error.
A reservation also ends once another subject has its user ID. Releasing it after a failure would be unsafe, because another device of the subject may share it.

**Limit.** An enrolment that stalls for longer than its reservation is not covered.

**Cost.** One more Raft entry and one small row for each new account.

**Test.** `TestSubjectThatEnrolsUnderTwoNamesAtOnceGetsOneAccount` in `internal/e2e`, `TestReservationEndsWhenAnotherSubjectHasItsUserID` and `TestFaultReservationDelaysARenamedUser`.
