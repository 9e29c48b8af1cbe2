# Slow writes on one ledger volume blocked a revocation

**Found by** an independent model tester of the core, with a file system that delays each write.

**Symptom.** With 50 ms for each write on one of three nodes, a revocation in 3,000 groups was not acknowledged after 66 s. The status said healthy, and the node kept its leaderships.

**Cause.** Each replica wrote its commit mark before each batch, all to one file. Batches arrived faster than that, so the queue grew. No single batch took long enough to count as a stall.

**Fix.** That of [the rollback after a power loss](rollback-of-the-last-second.md): one goroutine writes the latest marks of all shards, and a leader whose volume is slow uses another voter's.
A second tester repeated the reproduction, once for each row.

| Delay | Revocation before | After |
|---|---|---|
| One node, 10 ms | 9.5 s | 1.9 s |
| One node, 20 ms | 58.4 s | 1.4 s |
| One node, 50 ms | Over 66 s | 2.1 s |
| Two nodes, 50 ms | Not run | 1.9 s |
| All nodes, 20 ms | Not run | 11.7 s |

**Cost.** Each write waits for the fastest of its shard's ledger volumes, [up to a timeout](slow-ledger-volumes-stopped-shards.md).

**Test.** `TestFaultSlowLedgerWritesDelayRequests`.
