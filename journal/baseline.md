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

## Alternating comparison on one machine

`bin/korvel-sim run workloads/headline.toml` on one 32-core AMD EPYC virtual machine that ran nothing else, with no pinning. Other
tenants loaded its host; the last row is the time for which the virtual CPUs waited. The first baseline run (seed 7301) waited
5,768 s and was stopped after 540 s, in its measured phase. The other five had no violation and verified every group.

| Version and seed | fdcedf5, 7301 | baseline, 7302 | fdcedf5, 7302 | baseline, 7303 | fdcedf5, 7303 |
|---|---|---|---|---|---|
| 3,000 groups: median, maximum, s | 2.92, 3.04 | 8.04, 10.22 | 2.54, 2.93 | 4.35, 7.89 | 2.06, 2.33 |
| 150 groups: median, maximum, ms | 381, 705 | 495, 710 | 371, 572 | 528, 1,200 | 321, 409 |
| Lockout, maximum, ms | 272 | 6,773 | 340 | 5,273 | 196 |
| Messages and commits per second | 4,024; 223 | 3,394; 104 | 4,031; 243 | 3,285; 97 | 4,034; 276 |
| Failed calls | 2,727 | 8,193 | 536 | 10,153 | 0 |
| Acknowledgement p99 in the simulator, s | 6.6 | 47.2 | 12.3 | 52.4 | 2.1 |
| Acknowledgement p99 of the probe, ms | 98 | no probe | 84 | no probe | 53 |
| Server cores | 4.8 | 4.1 | 4.5 | 4.2 | 3.9 |
| Set-up, s | 150 | 213 | 130 | 223 | 121 |
| Wait for the host, CPU-s | 822 | 182 | 494 | 203 | 34 |

Each version ran its own simulator, so the gain includes the simulator's. Every run saturated the load generator, and no run met 2 s.
The times of fdcedf5 rise with the wait for the host, which suggests that the siblings lack CPU time. These runs were not profiled.
