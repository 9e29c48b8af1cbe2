# A leader with slow state reads keeps its leadership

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

**Fix.** Reads of the state files are a fourth resource of the detector, with the same rule as the others. The age of the oldest unapplied batch was rejected,
because it also rises under load alone. A peer that reads nothing counts as fast, so 5 ms are added to each read: only reads of over 10 ms move work. Reads of segments are not timed.

**Cost.** Two reads of the clock and two locks for each read that misses the block cache. Not measured.

**Test.** `TestFaultSlowStateReadsDelayRequests`.
