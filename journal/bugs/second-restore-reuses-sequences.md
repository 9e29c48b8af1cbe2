# A second restore within the hour reused sequences

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two restores on empty machines got the same incarnation. An online member lost five new messages with no gap.

**Cause.** With no ledger of the first restore, the incarnation was the number of hours since 2026.

**Fix.** It is at least the number of 5 s periods, and no shard opens before that period has ended. Minutes would have made a resume wait for up to
a minute, and seconds exhaust the 28 bits in 2034. Waiting only when the ledgers are lost would miss volumes that are rolled back with their ledgers.

**Cost.** A resume takes up to 5 s longer. Sequences after a restore exceed 2^53 and take 9 bytes instead of 8. The numbers last until 2068.
The clock must not go back between two restores that share no ledger.

**Test.** `TestRestoresWithoutLedgersUseDistinctIncarnations` in `internal/e2e`.
