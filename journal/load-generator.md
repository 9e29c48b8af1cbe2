# Saturation of the load generator

## Problem
On 20 shared cores, `headline.toml` breaks no promise, but background latency is in seconds and the report says
`saturated`. The worker needs about 9 cores for 88,000 deliveries a second, the nodes 4, and the 90 siblings and each
refresh the rest. A 3,000-group refresh adds about 350,000 commits for background devices to process.

## What was tried
Single runs on a shared machine. "Reduced" is `headline.toml` with 2,000 users, 69,000 memberships and the same rates.

| Change | Result |
|---|---|
| None | Reduced: acknowledgement p50 102 ms. `Revoke` took 10-15 s, and 21-38 s in the full workload, while every sibling synced the shared disk for each record |
| Together: siblings delay writes that nobody awaits, the inner commit bypasses their write queue, 16 CPU slots a core, conflict backoff up to 4 s, history written in the background | Reduced: p50 13 ms, acknowledgement of a revocation 95 ms. Full: revocations no longer stall, but p50 is 4.6 s |
| Records processed on pooled goroutines, because stack growth was 16% of CPU time and a third of lock waits | Stack growth left the profile. Reduced: 8.1 cores instead of 8.6, but p50 46 ms. Full: still saturated. Not adopted |

With the pool, lock waits moved to the SDK's CPU limiter and the history recorder, on cores with no idle time.
`machine_cpu_fraction` had hidden that by averaging over cores outside the affinity mask, and now counts only the
allowed ones.

## Open
On 28 cores, 88% busy with other work included, p50 was still 4.7 s, and the backlogged worker used only 10.5 cores.
Whether those two locks or the competing processes set that limit needs a run on an idle machine.

A goroutine dump of a saturated run on 32 cores showed 190,000 background jobs in the limiter's queue, with sends
behind them, and 472 of its 512 slots in `runtime.Gosched`. Commit 890ca2d ran an application's calls first and
yielded only after refresh jobs. One run each, the second beside a full test run, so the comparison is confounded:

| | Worker cores | Acknowledgement p50 | Delivery p50 | 3,000 groups: median, maximum |
|---|---|---|---|---|
| Before | 12.4 | 135 ms | 3.4 s | 1.42, 1.54 s |
| 890ca2d | 9.4 | 401 ms | 24.1 s | 1.80, 3.08 s |

It showed no gain, and strict priority can starve deliveries, so it was reverted.
