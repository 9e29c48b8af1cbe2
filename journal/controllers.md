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
| Request windows and preemption | Cores: median revocation. Off, only 8,192 messages were in flight | 0.64 s | 0.85 s | Yes |
| Preemption of processors | Cores, one revocation in 2 s: median | 0.48 s | 0.80 s | Yes |
| Preemption of the link | Links: median revocation; MB/s to devices | 0.77 s; 9.2 | 0.99 s; 9.4 | Yes |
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

All are kept. Pacing saves 12 to 23% of the cores, and costs 5 ms at the lower rate and 2 ms at the higher. So on these machines a p50 of 15 ms
and the fewest cores exclude each other, and we chose the cores.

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
