# `headline.toml` on one machine

## Problem

On separate machines a revocation of 3,000 groups took 1.13 s. On one machine of 32 cores it took 2.3-3.0 s, and up to
2,700 calls failed. `perf record -a -g` over a whole measured phase (77adfb0) gave these cores:

| Processes | Between revocations | During a large one | Largest parts of the profile |
|---|---|---|---|
| Worker | 11.5 | 5 | Commits 43%, messages 21%, reading and dispatching pushes 10%, sends 5% |
| 80 siblings in 150 groups | 5.7 | 5 | MLS 38%, **scheduler and monitor thread 26%**, collector 9%, sockets and link 10%, SQLite writes 6% |
| 10 siblings in 3,000 groups | 2 | 8.5 | During one: **following the other user's commits 45%**, collector 17%, the refresh itself 18% |
| Nodes | 4.5 | 6.7 | During one: admitting commits 22%, applying 18% |

Verification does not overlap the measured phase. Four cores were idle even while everybody waited: in a reduced run,
`/proc/*/schedstat` showed threads runnable for two to four times as long as they ran. The kernel's command line has an
option that packs threads on few virtual cores, which is the inferred cause.

**Failed calls** were updates, and reconnects that waited for them. The worker's 128 CPU slots occupied all its processors,
so operations started 56 ms late at the median. A group that is offered 25 commits a second needs a turnaround below 40 ms.

## Roofline of the burst

Counts are from the plan of seed 2, minimum costs from the benchmarks of a warm core, and the last column is estimated from the profiles.

| Work for 3,000 commits | Count | Minimum each | Minimum CPU-s | Measured CPU-s |
|---|---|---|---|---|
| Create | 3,000 | 530 µs | 1.6 | 2.9 |
| Admit, store and push | 3,000 | 190 µs | 0.6 | 3.6 |
| Follow, by other users' siblings | 10,582 | 220 µs | 2.3 | 6 |
| Follow, by background devices | 358,192 | 44 µs | 15.8 | 33 |

Steady traffic leaves about 12 cores, so the whole burst needs at least 1.7 s and takes about 4. Only the first two rows are on the
revocation's path. Cheaper code alone could therefore not meet 2 s: the other rows must yield.

## Changes

"Reduced" is the workload at about 40% on 13 cores: 2,400 users, 1,600 messages/s, 2 revocations of 1,400 groups and 16 of 60.
Each gain is from one run before and one after, on a shared machine, so profile shares are more reliable than times.

| Change to the product | Its own gain |
|---|---|
| The gateway writes to a device that only receives every 50 ms, after a burst of 20 | Reduced: small siblings 2.19 to 1.48 cores, and half the context switches |
| Path keys are compared without an inversion | Field squarings 7.0 to 4.5% of the worker |
| Reused groups get a second chance before eviction; a stored index loads without copies | None visible in the profile |
| `MaxLoadedGroups` 256 instead of 512 | Large siblings' peak RSS 167-175 to 148-156 MB, at the same 2.5 cores |
| A commit that precedes missing records has the priority of messages | Reduced: slowest delivery 3.5 s to 0.24 and 1.4 s (rounds 2 and 3 below) |

| Change to the simulator | Its own gain |
|---|---|
| Fewer CPU slots than cores in the worker | Reduced, 7 instead of 52: acknowledgement p50 32 to 11 ms, p99 492 to 111 ms |
| Timer slack of 1 ms in siblings (same run) | Monitor thread 13.4 to 7.0% of a sibling |
| One core for a sibling outside its revocation | Reduced: small siblings 2.38 to 2.19 cores, and a quarter fewer context switches |
| Worker at nice 10 instead of 5, and such siblings at 10 (now 15) | Reduced: revocation 930 to 868 ms, probe's p99 50 to 36 ms |

## What failed

| Attempt | Result |
|---|---|
| Slots for half of the cores | The full workload fell 17 s behind, with 92,000 deliveries a second instead of 138,000, because a slot's thread waits for a core half of the time. Three quarters carry the load |
| Batching pushes to every single device | A store grew in `TestStoreDoesNotGrowWithTraffic`, whose devices commit in turn, inferred to be from lost epoch races. A write to a group now resets the limit |
| Huge pages for the worker's heap | 5-10% less CPU time, until the heap regrew: zeroing 2 GB took 74 CPU-s in this virtual machine, and a small revocation took 809 ms. Touching the heap beforehand gained nothing, because the runtime released it again |
| Tree chunks of 4 KB instead of 16 | Decryption fell from 3.0 to 1.8% of a large sibling, and queries rose from 19.6 to 21.6% |
| Cores reserved for the worker, 5 of 13 | The best background p99, 58 ms, but the revocation took 1,226 ms instead of 868 |
| `SCHED_IDLE` for the worker | Revocation 655 ms instead of 930, but background p99 295 ms instead of 96 |
| `SCHED_IDLE` for other users' siblings | The probe stalled for 0.5-0.7 s in both runs; the cause was not established |

## Result

Idle machine of 32 cores, as root, seeds 8101 to 8103, alternating. No run had a violation. The first pair waited 833 and 419
core-seconds for its host. 00e9652 has other changes too, and lacks the last product change above.

| | 77adfb0 | 00e9652 |
|---|---|---|
| 3,000 groups, median | 2.59; 2.11; 1.73 s | 1.59; 1.34; 1.22 s |
| 3,000 groups, maximum | 2.94; 2.59; 2.09 s | 1.64; 1.51; 1.28 s |
| 150 groups, maximum | 545; 435; 333 ms | 293; 261; 245 ms |
| Lockout, maximum | 302; 143; 118 ms | 125; 100; 95 ms |
| Failed calls | 2,640; 0; 0 | 0; 0; 0 |
| Deliveries a second | 91,731; 128,776; 137,399 | 135,176; 128,854; 137,033 |
| Acknowledgement p99 during revocations: probe | 92; 70; 61 ms | 30; 38; 36 ms |
| The same: background devices | 4,456; 2,228; 655 ms | 573; 287; 393 ms |

Without the privilege to raise priority, other users' siblings keep the normal one. In one such run, while other work took 3 to 7
of the cores, the maxima were 2.05 s (median 1.87 s), 333 ms and 130 ms, the probe's p99 was 64 ms, and no call failed.

To separate product from simulator, three builds ran the reduced workload in turn. Other work, including overload tests,
shared the cores (load average up to 120), so these figures are weak. The marked run stalled altogether; that load is the
inferred cause. They suggest that most of the gain in revocation time comes from the simulator's scheduling.

| Build | Slowest revocation, s | Probe's p99, ms |
|---|---|---|
| 77adfb0 | 1.49; 2.57; 2.45 | 80; 311; 168 |
| Product changes only | 1.55; 1.53; 1.74 | 82; 74; 96 |
| Product and simulator | **21.7**; 0.80; 0.94 | **1,933**; 27; 36 |

## What still misses

Background devices' p99 exceeds 50 ms. In the first second of a large refresh the worker gets under 6 cores, and spends 42% of them reading
and dispatching the pushes, which share connections with the responses. The probe's p99 exceeds 50 ms in one or two seconds of a run, by up to 30 ms.

A sibling that follows 76 commits and 55 messages a second takes 0.05 cores instead of 0.07, over half of it in MLS.

## One disk

Once the siblings and the probe read durable inboxes, about 190 stores synchronised the nodes' disk for each event. `headline.toml` on an idle machine:

| Build | Probe's acknowledgement p50, ms | 3,000 groups, slowest | 150 groups, slowest |
|---|---|---|---|
| 169307f, whose simulator reads no inbox | 7.3; 7.3; 8.2 | 1.64; 1.49; 1.88 s | 268; 351; 248 ms |
| 156e633, alternating with it | 90; 84; 80 | 3.64; 2.90; 2.76 s | 1,039; 996; 994 ms |
| All directories on tmpfs | 8.2 | 1.37 s | 297 ms |
| Idle siblings read once a second, and `Receive` batches for up to 200 ms after a write | 68 | 3.72 s | 749 ms |
| That, with the probe's stores on tmpfs | 12.3 | 1.57 s | 943 ms |

The last three rows are single runs with a derived population. Flow control was the first guess, and wrong. So was the truncation of each store's
log once a second: a shorter run without it was as slow. Batching in `Receive` doubled the probe's delivery latency for no clear gain, and was not kept.

With a local cluster, idle siblings now read once a second and the probe's stores are in memory. That removes a disturbance by the simulator, and is no gain of
the product. The siblings still wrote 130 MB/s in the last row, against 46 MB/s for the nodes.
In three further alternating runs the medians for 3,000 groups equalled those of 169307f, at 1.4 s. The maxima and the
smaller revocations were still slower ([figures](../docs/performance.md#revocation)).
