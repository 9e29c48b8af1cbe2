# The fourth peak run, and 1,000 machines

## Questions
1. Does `peak.toml` hold with default settings, and recover from a killed leader and a lost zone? The [third run](where-the-time-goes.md#the-third-run-all-of-peaktoml) did not.
   Its main cause has since been [reproduced and mitigated](shared-links.md), and the homes and request windows have changed. One machine cannot carry this load, so the run uses the third run's 115.
2. Does anything grow with the number of machines? `peak-short.toml` on 1,000 small ones has the same population and rates.

## The run
One checked run at 8733aa2e, with default settings and the third run's layout, for 234 core-hours. Node 2 was cut off from second 240 to 256, and a zone from 270 to 291.

**It failed, and before any fault.** 174 of 359 revocations took over 60 s (P3), and 1,099,176 calls failed, as did 16,613 of the probe's messages. No other promise was violated.
Every revocation was done within 39 s of the traffic's end, and all 165,055 groups were verified. [Performance](../docs/performance.md#peak-traffic) has the other figures.
So the run does not show whether the mitigation helps after a lost zone: there was no normal state to return to.

**No leader was killed.** The script waited 15 s for the report of second 200, to kill the node that enforced it. It came only at second 270, after the thief's actions.

| Seconds | 0-10 | 20-30 | 70-80 | 150-160 | 250-260 | 290-300 | 330-340 |
|---|---|---|---|---|---|---|---|
| All devices' acknowledgement in the median second, s: p50; p99 | 0.23; 24 | 0.23; 61 | 4.2; 61 | 0.39; 60 | 0.52; 61 | 11; 60 | 2.1; 41 |
| Dials a second, of which the workload plans 1,000 | 17,000 | 17,000 | 60,000 | 4,700 | 4,100 | 38,000 | 9,700 |

### Data nodes were overloaded from the start
| Seconds 0-240, node | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| CPU time withheld by the host, % | 1 | 8 | 41 | 45 | 28 | 12 | 9 | 15 | 13 |
| Idle, % | 39 | 38 | 9 | 16 | 16 | 33 | 39 | 32 | 12 |
| Congested, % | 4 | 1 | 77 | 37 | 12 | 1 | 1 | 1 | 77 |
| Mean sync, ms | 0.8 | 0.9 | 8.3 | 6.6 | 3.6 | 1.3 | 1.0 | 1.2 | 3.5 |
| Cores of the process | 3.5 | 3.1 | 3.6 | 2.6 | 3.6 | 3.3 | 3.0 | 3.0 | 4.9 |

- Node 4 judged its disk slow at second 8, and nodes 1 and 9 each took two of its leaderships. It had them back by second 140, and gave them away again at 162.
- Node 3 kept its four, and first judged itself slow at second 299. Node 6 had room and gained none.
- The host does not explain node 9, which grew to 80,000 goroutines. We took no profile under load. In the third run, too, one node needed a core more than the others.
- From second 100 to 230 a gateway took 9 s for the mean send, and together they held 3.7 GB of requests at the end of that.

### The last groups of a revocation waited for the load to end
The 165 revocations of 150 and 3,000 groups with an online sibling that were reported before second 100 took at most 16 s. All 127 from second 120 to 190 took over 60 s. Of the 174 late ones, 166 ended after the traffic, most at about second 368.

| `korvel-sim explain`, s: median; maximum | 3,000 groups, 30 users | 150 groups, 300 users |
|---|---|---|
| Sealed | 1.1; 23 | 0.9; 49 |
| Half of the groups | 0.9; 31 | 0.6; 56 |
| 90% | 4.7; 110 | 3.2; 154 |
| The last group, mean: waiting for a committer; retries; the accepted request | 51; 66; 1.1 | 46; 55; 2.1 |

Of the five slowest of each size, nine spent 242 to 261 s in retries, in groups of 3 to 155 members.
On 12 of the 17 sibling workers, 1,594 commits were accepted over 100 s after the device's first attempt in that group. Before that, 12,184 attempts got `OVERLOADED` after a mean of 12 s, 4,998 had an unknown outcome,
1,127 got `UNAVAILABLE`, and only 601 lost their epoch. In those that we read, the wait for `OVERLOADED` grew from 5 s at second 110 to 20 s from second 166, and the sibling retried at once.
Refreshes are meant to pass a shard's other requests, so this is a defect whatever overloaded the nodes. We did not find out which queue held them, nor what changed at second 100.

### The links lost packets
The tunnels of the gateways dropped 1.4 million packets before any fault. Gateways retransmitted 1.0% of their segments and large workers 1.2%, against 0.05% on small workers and 0.02% on data nodes.
That is the split which [shared-links](shared-links.md) predicts. Of the run's connections, 333,000 ended with a read timeout while another node answered, and 130,000 with another read timeout.

### Hosts or a regression
We do not know. The hosts withheld 14 to 19% on average, against 9 to 15%, and this time over 40% from two data nodes. But the request windows, the homes and the timeouts had changed,
and a busy gateway now batches pushes for 20 ms instead of 150, which means more packets. Gateways took 55 cores. None of these changes had run at this size.

## 1,000 machines
**Not run.** `peak-short.toml` has the same rates, and would have had the same hosts and about as many server cores. Another overload would have said nothing about the number of machines.
A layout of 1,245 cores was prepared, with 903 workers of one core: on one machine, such a worker's share took 1.5 GB and under 20 CPU-s to derive. We estimated 470 core-hours. `peak-incident.toml` was not run either.

## Next
1. Reproduce the pending groups on one machine, with one leader starved of CPU time under load and revocations that continue for minutes.
2. Profile the data nodes during the measured phase.
3. Run both commits alternately on one set of machines.
