# A leader with slow state reads keeps its leadership (open)

**Found by** a model that read the code. Another reproduced it, with small caches and a delay of each `pread64` on one of three nodes.

**Symptom.** The slow node still led the group shard at the end of each run. One run each, with 20 commits a second in 400 groups:

| Delay | Commits that failed within 10 s | Status |
|---|---|---|
| None | 0, the slowest took 46 ms | Healthy |
| 10 ms | 0, the slowest took 0.6 s | Healthy |
| 30 ms | 237 | Healthy |
| 100 ms | 324 | Unhealthy |

Messages at the same rate took at most 0.8 s with a delay of 100 ms.

**Cause.** By reading: a [slow disk](../slow-nodes.md) is measured only by the log's syncs, and an applier counts as stalled only if it finishes no batch for 3 s.

**Not fixed.** The age of the oldest unapplied batch also rises under load alone, which must move no leadership. A fix has to time the reads and compare them with the peers'. That was not tried.

**Cost.** None, since nothing has changed.

**Test.** `TestFaultSlowStateReadsDelayRequests` is an expected failure.
