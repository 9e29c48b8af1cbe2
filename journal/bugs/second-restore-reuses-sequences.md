# A second restore within the hour reused sequences

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two restores on empty machines got the same incarnation. An online member lost five new messages with no gap.

**Cause.** With no ledger of the first restore, the incarnation was the number of hours since 2026.

**Fix.** It is at least the number of 5 s periods, and no shard opens before that period has ended. Minutes would have made a resume wait for up to
a minute, and seconds exhaust the 28 bits in 2034. Waiting only when the ledgers are lost would miss volumes that are rolled back with their ledgers.

**Cost.** A resume takes up to 5 s longer. Sequences after a restore exceed 2^53 and take 9 bytes instead of 8. The numbers last until 2068.

**A late clock.** We had listed every clock that is behind an earlier recovery as a reuse of sequences. Tests showed four cases:

| The later recovery's clock | Effect | Now |
|---|---|---|
| Between the backup's incarnation and the lost one | No reuse. The incarnation is lower, a receipt fences the cluster, and the next recovery exceeds the receipt | Unchanged |
| Behind the backup's incarnation, as is a right clock after one that was far ahead | Every recovery from that backup added 1, and so chose the same incarnation | The increment is random, up to 65,536 |
| Before 2026, at a cluster's first recovery | The command waited forever for the end of period 0 | The same random increment |
| In the very period of the lost one, as on a machine that returns to a snapshot | Reuse, until a receipt fences the cluster | Open |

Refusing a clock that is behind the data would block every recovery after one with a clock far ahead. The nodes' clocks would narrow the last case, but not for nodes that return to a snapshot too.
Random low bits for every recovery would close it, but the 28 bits have none to spare.

**Test.** `TestRestoresWithoutLedgersUseDistinctIncarnations` and `restore_clock_test.go` in `internal/test/e2e`, and `TestFaultRepeatedClockReusesAnIncarnation`.
