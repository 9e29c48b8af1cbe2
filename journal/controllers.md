# What each controller gains

**Problem.** Flow control had about ten controllers, several of them kept with no gain shown. A temporary build switched each off.
[overload.md](overload.md) has an earlier round, on a host too busy to separate most of them. Unless stated, a figure is one run on virtual machines.

| Set-up | Description |
|---|---|
| Links | `full-links.toml` on three machines of 4 cores, capped at 45 Mbit/s from the start. Nine revocations of 300 groups in 60 s, which take 0.34 s without the cap |
| Small links | `zone-loss-small.toml`'s traffic on one machine, with its six links at a third of it |
| Cores | Three nodes of one core each, offered 180,000 messages a second by `benchmarks/throughput -profile`. Revocations of 100 groups, which take 0.19 s when idle |

## Controllers

| Controller | Measurement | On | Off | Kept |
|---|---|---|---|---|
| The node's link | Links: median revocation | 0.77 s | 6.8 s; three unfinished | Yes |
| A window for each peer | Links: median revocation; MB/s to devices | 0.77 s; 9.1 | 0.84 s; 9.0 | **Deleted** |
| | One node with a tenth of its traffic: slowest acknowledgement of the probe | 5.1 s | 4.0 s | |
| Sends follow the push lag | Small links: deliveries a second after 40 s. This was the earlier pause | 2,180 | 770 | Yes |
| Clients leave a node whose pushes lag | Small links: failed calls. The slow-node detector was off too | 1,499 | 1,004 | **Deleted** |
| Request windows and preemption | Cores: median revocation. Off, only 8,192 messages were in flight | 0.64 s | 0.85 s | The windows |
| Preemption of processors | Cores, one revocation in 2 s: median | 0.48 s | 0.80 s | Then; deleted in 0.3.0 |
| Preemption of the link | Links: median revocation; MB/s to devices | 0.77 s; 9.2 | 0.99 s; 9.4 | Then; deleted in 0.3.0 |
| One start in eight for the newest request | Links: messages served. With seven in eight, 26,036 against 25,059 | 26,434 | 26,636 | Only because clients report their own ages |
| A device's output window | Revocation behind 750 kB of pushes at 12 kB/s | 4.5 s | 62 s | Yes |
| A connection's read queue | `TestReadsOnSlowLinkWaitAndDelayNoMessage` | Passes | A message waits for 151 reads | Yes |
| Fewer reads on a congested node | `TestFetchBurstIsNeitherShedNorQueuedAtShards` | Passes | Reads are refused | Yes |
| The fair share | `TestWindowServesLightSessionFirstAndShedsAfterTimeout` | Passes | A light session waits behind a flood | Yes |

## Batching

`benchmarks/throughput -groups 10000 -cores 2` on one machine of 8 cores, alternating. Each cell has the server cores of two or three runs.

| Off | 12,000 messages/s | 40,000 messages/s |
|---|---|---|
| Nothing | 2.95, 2.99, 3.04 | 3.77, 3.80, 3.83 |
| `rawsocket` | 3.22, 3.25, 3.37 | 3.93, 4.01, 4.02 |
| All pacing, so that a batch forms only while a log write is in flight | 3.31, 3.33, 3.53 | 4.34, 4.35, 4.42 |
| The period of Raft rounds | 3.21, 3.45, 3.47 | 4.08, 4.13 |
| The period of forwarding | 2.89, 3.07 | 3.82, 3.93 |
| Paced reads | 2.83, 2.88, 2.97 | 3.80, 3.82, 4.00 |
| The delay of replies and log writes | 2.12, 2.76, 3.06 | 3.44, 3.76, 3.87 |

The last three rows suggested deleting those stages. But two cores enlarge batches by themselves. On three machines of 4 cores, two runs each:

| Off | Cores at 12,000/s | p50, ms | Cores at 40,000/s | p50, ms |
|---|---|---|---|---|
| Nothing | 3.51, 3.00 | 18.4, 19.5 | 4.55, 4.37 | 24.7, 26.4 |
| Forwarding, and the delay of replies and log writes | 3.59, 3.62 | 16.6, 14.9 | 4.84, 4.65 | 26.0, 24.5 |
| Those and paced reads | 3.80, 3.88 | 17.8, 15.3 | 4.93, 4.99 | 24.8, 24.2 |
| All pacing | 4.28, 4.18 | 14.4, 13.2 | 5.14, 5.03 | 24.5, 23.4 |

All were kept then. Pacing saves 12 to 23% of the cores, and costs 5 ms at the lower rate and 2 ms at the higher. So on these machines a p50 of 15 ms
and the fewest cores exclude each other, and we chose the cores.

## Deleted in 0.3.0

A second round switched controllers off again. Only its conclusions were recorded, not the runs.

| Controller | Without it | Commit |
|---|---|---|
| Preemption of processors and links | No scenario in virtual time differs. It had saved a revocation 0.2 to 0.3 s at three times a cluster's capacity, and had twice delayed or failed ordinary calls | a9981ca |
| Balancing by load | The same throughput on six nodes, with or without two of half the speed | f8948f6 |
| Paced reads | The same cores, and acknowledgements 2 ms sooner at 40,000 messages a second. Only connections that many devices share were paced | 7cc7d01 |
| The batching of a device's queued jobs | Not measured. It applied only above 256 jobs, and no gain had been shown | d7eff2d |

[fault-test.md](fault-test.md#release-030) has two faults of the remaining loops that only real rates showed.

## Each remaining loop switched off

A temporary build of d868e4e, and later of ac8f27e, froze one loop of `flowcontrol/doc.go` at its initial value. A window then still exists, but keeps its size.
The list had 23 loops, although we had counted 22. **None was deleted**, against a goal of half. Twenty have a gain, two a weak one, and one has shown none.

Scenarios ran in [virtual time](../docs/virtual-time.md) at full size unless stated, once for each seed. Two runs of a seed differ, so a small difference shows nothing.
*Tests* are those of `traffic`, `gateway/...` and `device/transport`. Some only state the loop's own rule.

| Loop | Run; seeds | On | Off | Other evidence |
|---|---|---|---|---|
| The link's window | `full_links -size 0.34`; 1. Slowest lockout | 37 s | 103 s | The first table; 4 tests |
| Its target | `noisy_gateway`; 1. Delivery p99 | 143 ms | 786 ms | 2 tests |
| Its base delay | The same | 143 ms | 156 ms | [Real jitter is a nearly constant delay](recovery.md#tracing-020); 1 test |
| Request windows | `lost_zone`, `restart`; 1. Slowest lockout | 2.3, 4.2 s | 3.3, 4.2 s | The first table; no test |
| The rate of new records | `full_links`; 43. Slowest lockout; median delivery | 4.1; 4.2 s | 17.2; 14.2 s | The first table; 3 tests |
| | The same. Failed calls | 14,797 | **6,313** | |
| Its scaling by sessions, catch-up reads and the release of held commits, together | `full_links`; 43. Deliveries a second | 3,615 | 3,579 | [Run 13](fault-test.md#release-030); [114,675 reads](recovery.md#tracing-020); [bbb71d0](full-links.md#the-new-delivery-path-on-separate-machines); 1 test each |
| The output window | 2 MB over real sockets, 100 ms and 50 Mbit/s; three alternating runs | 0.61-0.63 s | 8.3-9.1 s | No test |
| The upload window | The same runs, in the other direction | 0.96 s | 8.5 s | No test |
| Reads in flight, by response size | `slow_gateway`; 2 to 4. Slowest lockout | 3.4, 2.9, 2.6 s | 9.2, 5.3, 2.5 s | **Weak**; no test |
| | `lost_zone`; 2, and `full_links`; 43 | 2.2, 4.1 s | 2.8, 7.0 s | |
| The delay of pushes | `lost_zone`; 1. Sum of the nodes' busy fractions | 6.28 | 6.23 | [A fifth less CPU](push-transport.md#redesigns) on real processes; 1 test |
| Whether it applies | None | | | [A p50 of 11 instead of 176 ms](push-transport.md#batching-by-each-connections-rate); 2 tests |
| The limit on a device's writes | None | | | [1.48 instead of 2.19 cores](one-machine.md); 1 test |
| The delay of heartbeats | None | | | [Its model](heartbeats.md#options); 1 test |
| The rate of handshakes | `restart`; 1 to 4. Normal after | 16, 15, 22, 15 s | 13, 15, 16, 15 s | **None**, but for 2 tests of its rule |
| | `lost_zone`; 1 to 3 | 8, 8, 8 s | 8, 7, 9 s | |
| | `killed_gateway`, `slow_gateway`; 2. Slowest lockout | 2.0, 3.4 s | 1.9, 3.2 s | |
| Home gateways | `lost_zone`; 1, without any homes. Normal after the return | 8 s | 9 s | [Below](#home-gateways-and-lazy-commits); 2 tests with equal weights |
| Moves off a slow node | `slow_gateway`; 1, 2. Delivery p99 | 1.5, 2.2 s | 1.3, 4.6 s | [Real machines](slow-nodes.md) |
| The period of batches | None | | | [12 to 23% of the cores](#batching) |
| The collector's target | None | | | [Real processes](revocation-latency.md) |
| The retry budget | `restart`; 1. Normal after | 16 s | 20 s | [108 s on real machines](triple-load.md#repeated-uploads-stopped-the-cluster); 4 tests |
| The delay of pings | `slow_gateway`; 2 to 4. Slowest lockout | 3.4, 2.9, 2.6 s | 4.0, 2.7, 3.0 s | **Weak**; no test |
| | `lost_zone`; 2, and `full_links`; 43 | 2.2, 4.1 s | 3.0, 3.8 s | |
| The read timeout | `TestBusyGroupStarvesNoCall` | Passes in 9 s | Times out after 63 s | |
| The background window | Its test, at 20 MB/s | Under 5.1 s | 14.4 s | |

- Both lockouts of 3.0 s just exceed the scenarios' limit, which is within the noise. With every loop on, `restart` (seed 3) and `slow_gateway` (seed 2) exceeded their limits too.
- The rate of handshakes is the next to delete. It stays because the model has no garbage collection and cheap reads, so it saturates processors less than a real reconnect storm,
  and no such storm has run without the loop.
- The rate of new records is a trade-off: on these small links it more than doubles the calls that time out.

**Not run:** 20 seeds of anything, and every pair of loop and scenario that the table omits. No loop was switched off in `paused_gateway`, `busy_groups`, `shared_*` or `audit*`.
Reading the code then found four more loops, which are now listed and were not switched off: background loads of the index, the lane of a follower's appends, the window of lost hedges,
and the delay of a store's writes. The first fix below adds another. This entry's 142 scenario runs took 6.3 core-hours.

## Home gateways and lazy commits

Real processes on 12 cores of a shared machine, at ac8f27e, with derived populations. On and off alternated with seeds 1 to 3. No run had a violation or a failed call.

| 36 organizations, 3 data nodes, 18 gateways, 4,850 connections, 1,000 messages of up to 8 KB a second, 30 s | With homes | Without |
|---|---|---|
| Sent by data nodes, MB/s | 10.9, 11.1, 11.2 | 14.4, 14.7, 14.8 |
| Cores of all nodes | 4.79, 4.76, 4.88 | 5.01, 4.71, 4.93 |
| Memory of the gateways, GB | 2.8, 2.8, 2.8 | 2.4, 2.5, 2.4 |
| Delivery p99, ms | 70, 44, 22 | 15, 47, 13 |

Homes save a quarter of the data nodes' bytes and no CPU, for a seventh more memory. They are kept, because links fill first. Their warm index after a failover was not measured here.

| `headline.toml` with 3,000 users, a connection for each device, 600 messages a second, no hot group and one revocation of 3,000 groups, 45 s | Lazy | All pushed at once |
|---|---|---|
| Done, ms | 1,032, 1,264, 1,183 | 1,480, 1,436, 1,586 |
| Delivery p99, ms | 623, 721, 868 | 1,343, 1,032, 1,475 |
| Sent by nodes, MB/s | 20.5, 20.3, 21.6 | 19.0, 18.9, 19.4 |
| Cores | 2.50, 2.51, 2.42 | 2.52, 2.42, 2.48 |

Commits were abridged in both. Lazy commits shorten the revocation by 12 to 30%, and are kept. The members share the nodes' cores, which overstates that gain. We had expected equal bytes, and did not trace the 7 to 11% more.

## P3 on very slow links

With every loop on, `full_links -size 0.34` broke P3 with each of four seeds. The other eleven scenarios passed at that size, with one or two seeds.
Its links have 5 Mbit/s, and carry a revocation of 300 groups every 6 s while one of three nodes is killed three times. Counting the bytes of each lane and method found three faults.

| Fault | Evidence | Fix |
|---|---|---|
| An invitation that timed out stayed queued, and was sent again to each other gateway and with each offer | Invitations grew from 23 to 748 KB/s, in the lane that never waits | A gateway gets none while it has an overdue one |
| Pings and pongs waited for the link's window, so connections between nodes timed out | 121 to 144 times in a run. A follower was sent the same 350 KB repeatedly for 35 s | A waiting writer sends 32 bytes every 0.5 s. None timed out since |
| Requests were classified before the authentication ahead of them had finished | A sibling that changed its gateway had its refreshes served as ordinary commits, in 14 s | They are submitted after it |

| Build | Slowest revocation of each run, s |
|---|---|
| Before; seeds 1 to 4, and 2 again | 62, 73, 63, 80, 69 |
| The first fix; 1 to 3 | 50, 61, 63 |
| The first and third; 1 to 4\* | 51, 56, 51, 68 |
| **All three**; 1 to 6, then 1 and 2 again | 63, 69, 52, 63, 57, 51, 59, 61 |
| dabf0cf, which also has [fewer duplicate refreshes](replacement.md); 1 to 8 | 58, 68, 51, 61, 75, 63, 50, 57 |
| No invitations, and no other fix; 1 to 3 | 62, 39, 59 |
| All three, and invitations wait for the link; 1, 2, 4\* | 55, 63, 57 |
| That, and commit leases 4 s longer\* | 63, 55, 69 |
| All three, and no hedges; 1, 2, 4\* | 63, 62, 74 |
| That, and invitations wait for the link\* | 49, 57, 57 |
| All three, and a lane for refreshes and invitations; 1 to 6 | 58, 69, 50, 61, 62, 64 |
| All three, with half the revocations and a third less bandwidth; 1 to 4\* | 43, 33, 28, 29 |

\* Stopped 5 s after the cap, and not checked.

**P3 still fails in four of eight runs, at dabf0cf too.** I took each fault in turn for the cause. The separate lane looked like a gain in four earlier runs (42, 52, 44 and 63 s), and six more refuted that.
Between the kills, the busiest link is full, mostly of traffic that never waits, and few revocations finish before the cap ends. About eight then share one FIFO queue, in which an attempt takes 5 to 30 s.
Their siblings get almost no pushes, so 97% of the hedges lose, and the next commit loses too and downloads the missed records. A window for refreshes that serves the oldest revocation first is not built.

At full size, the slowest revocation of seeds 43 and 44 took 47 and 37 s before the fixes, and 19 and 24 s after. Deliveries and failed calls did not change.
Real processes on 12 cores had no violation:

| Alternating runs | Before (543c42e) | After (ac8f27e) |
|---|---|---|
| `full-links.toml`, one pair: slowest revocation; deliveries a second; failed calls | 3.1 s; 13,113; 110,088 | 2.3 s; 14,640; 106,174 |
| The shortened `headline.toml` above, for 12 s: done, ms | 1,153, 1,175, 1,091 | 1,170, 1,009, 1,129 |
| The slowest of the probe's 60 deliveries meanwhile, ms | 85, 101, 64 | 126, 176, 201; in the runs above 160, 102, 52 |

## Cost of a message against 169307f

| Alternating runs | 169307f | Now |
|---|---|---|
| Three machines of 4 cores: cores at 40,000/s | 3.71, 3.77 | 4.55, 4.37 |
| The same: closed loop, thousand messages/s | 132, 141 | 108, 115 |
| One machine, 2 cores for each node: cores at 40,000/s | 2.95, 2.97, 3.05 | 3.51, 3.69, 3.85 |
| The same: closed loop | 115, 151, 164 | 83, 95, 107 |
| That, if gateways follow no user | | 92, 110, 130 |
| That, and without request windows or the link | | 108, 114, 148 |

The loss is real and is not recovered. The benchmark's sessions never subscribe, so 169307f did no work for pushes in it. Now every replica keeps a log of events, and
gateways keep their indexes current. In a profile of the closed loop, streams take 6% of a node, events 4%, screening before Raft (P8) with its hints 3%, and the row cache 1.5%.
The last four rows had a target of 75 ms for messages, which cost about a tenth more at saturation and was not kept ([triple-load.md](triple-load.md)).

Growing the event log's slices was 28% of a node's allocated bytes, and they are now presized. Always pacing the reads of streams gave 2.94, 3.43 and 3.82 cores. That is within the noise, and would
delay the pushes of a quiet gateway, so it was not kept.
