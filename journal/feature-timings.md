# The worst gap among the other features

The benchmarks in `internal/e2e` showed a `Sync` with nothing new taking 1.4 s in 3,000 groups, at 4% of one core. The first guesses were
the device's disk writes and the gateway's load shedding; both were wrong. The gateway's histogram had 3,369 of 5,999 fetches between 64
and 128 ms, and a goroutine dump had them waiting in `ReadBarrier`. The event loop dropped a replica that became ready during its own
iteration, so overlapping reads stalled the shard until the next tick.

| 3,000 groups, ms | Before | With that fix alone | 8ef45b2 | 9b0b3e6 |
|---|---|---|---|---|
| Sync with nothing new | 1,562 | 239 | 1,390 (1,488) | 101 (103) |
| Read 50,000 missed messages | 3,855 | 1,515 | 3,895 (4,122) | 606 (724) |
| Link | 1,832 | 1,631 | 2,046 (2,160) | 674 (1,123) |

The first two columns are one run each on a loaded machine. The last two are the median (worst) of three runs on an idle one; they were not
alternated, and other changes lie between the two commits.

Not explained: recovery takes 1.1 s in 150 groups but only 2.1 s in 3,000, so about one second of it is a fixed cost.
