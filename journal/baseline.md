# Baseline

The tag `baseline` is commit `79fed184ae41ae06e9d8a28cbfd379c11e4a6b95`, the first that ran `headline.toml`
with no violation.

## Figures

One run of `workloads/headline.toml` on 13 virtual machines of 8 cores (AMD EPYC, about 3 ms
apart, speeds differing by up to 2x): 3 nodes and 10 simulator workers. It had 919,676 memberships.
The report marked the load generator as saturated, so the latencies include its delay.

| Figure | Value |
|---|---|
| 3,000 groups, report to done, 5 users | median 2,589 ms, maximum 2,977 ms |
| 150 groups, report to done, 40 users | median 309 ms, maximum 463 ms |
| Report to acknowledgement, 45 users | maximum 225 ms |
| Groups verified | 21,005 of 21,005 |
| Traffic | 4,026 messages/s, 275 commits/s, 147,788 deliveries/s; 26 calls failed |
| Acknowledgement p50 / p99 | 22 / 3,342 ms |
| Delivery p50 / p99 | 59 / 4,456 ms |

## What misled us

The first run was on 20 cores of one machine that other work kept at a load average above 100. It
had no violation, but 3,000 groups took a median of 27.6 s and at most 41.1 s, of which the refresh
was 2-3 s. The simulated devices need about three times the CPU of the service, so on one machine
the workload mostly measures the simulator.
