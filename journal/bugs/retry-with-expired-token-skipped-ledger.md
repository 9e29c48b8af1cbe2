# A retry with an expired token succeeded before the ledger had its change

**Found by** an independent model tester of sign-in, by reading. A test of the service confirmed it; it was not shown on real processes.

**Symptom.** While no ledger copy was writable, a report or an approval timed out, and its retry with an expired token succeeded. A restore could have lost it.

**Cause.** That retry only reads whether the first copy was applied, and so missed the wait in `proposeCommand`.

**Fix.** It waits for the ledger too, for reports, approvals, enrolments and link requests.

**Cost.** Such a retry waits while no majority of ledgers is writable.

**Test.** `TestRetryWithAnExpiredTokenWaitsForTheLedger`.
