# Recovery from lost, slow and noisy gateways

**Problem.** With one connection for each device, a lost zone or one noisy gateway started a feedback loop. Figures from virtual machines are single
runs, on different machines each, so they do not alternate. Times are until the p99 of deliveries to all devices is under 1 s, in steps of 2 or 3 s.

## Tracing 0.2.0

A third of the peak (105,000 connections, 9 gateways of 6 cores) with a zone cut off did **not** collapse on quiet machines: it was normal after 7 s. It still showed
three dials for each move, gateways held at their connection limit for 4 s by the sockets of departed clients, and clients that returned to gateways whose streams were
20 s behind. A smaller cluster (22,000 connections, 6 gateways of 2 cores, 60% busy) with injected faults, and two models, showed the loops:

| Cause | Change | Its own effect |
|---|---|---|
| Jitter of 60 ms or a delay of 40 ms closed the link's window to 16 KB, so the gateway judged itself slow | The target follows the jitter, and a delay that ignores a fourfold decrease joins the base | The model's link carried 9% of its traffic, and now all. With jitter on a gateway of the large cluster, the window stayed above 0.5 MB and no client moved |
| A window of 63 MB was probed once in 8 MB, so a cap of 50 Mbit/s was noticed after 20 s | A probe at least every 25 ms | Noticed after 4 s |
| On a full link each connection read all its missed groups. The records left the cache before their turn, and were read again | A read needs the connection's turn on the link, and keeps it | 114,675 reads for 400 records became about 300 (`TestCatchUpOnFullLinkReadsEachRecordAboutOnce`) |
| A gateway's devices all went to the same two others | Independent homes | They went to four of the other five, which are those of the other zones |
| The accept backlog looked like a lost node | A refusal before the key exchange, with a time to return | One handshake and at most two dials for each client, in virtual time. Not counted on real machines |

The backlog and its check for abandoned sockets are deleted, and so is the client's penalty for a refused return. Closing connections without a session, moves only
to spare capacity, the lower rate on saturated processors and the cache of 512 MiB were not measured alone.

| Small cluster | 0.2.0 | Without the rule for unresponsive delays |
|---|---|---|
| Jitter of 60 ms | 16 s | 19 s |
| A paused gateway | 31 s | 10 s |
| A link with a quarter of its traffic as capacity | 29 s, when the fault had ended | 11 s |
| A lost zone, with saturated survivors | 24 s | 12 s |
| A restart of all nodes; the slowest lockout after it | Over 45 s; 13 s | Over 45 s; 4.6 s |

Neither run had a violation or a failed call.

**Wrong guess.** I expected a target that follows the jitter to be enough, and the model agreed. Packets of one connection stay in order, so under load
jitter is a nearly constant delay. Only its response to a smaller window tells it from a queue. A full queue that drops packets does not respond either;
a retransmitted probe is taken as its sign, which no test covers.

## The large cluster afterwards

One gateway's host was slow from the start, and its clients left within 8 s. No call failed. The machines were released before verification ended, so the history is unchecked.

| Fault | Result |
|---|---|
| A gateway is paused; killed | Normal after 5 s; 5 s. Lockouts took up to 2.3 s |
| A zone is cut off | The five healthy gateways could hold 90,000 of the 105,000 devices, and the slow one turned the rest away until the zone returned. It now serves a client until another takes it; that was not run again. Lockouts took up to 5.4 s |
| All nodes restart | Devices were connected after 20 s, but almost nothing was pushed for 60 s, and the indexes were still loading after 100 s |

After the restart, each gateway had verified under 3,000 memberships in 25 s, on saturated data nodes. We infer that batches of 4,096 outlasted the router's timeout of 5 s on
cold caches, and were repeated. They now have a deadline of a minute, which only `TestIndexLoadsFromLeadersWithColdCaches` covers.

## The large cluster with 0.3.0

One run of `reconnect-storm.toml` (seed 90417, derived population, at f759608 with the queue for downloads) with five faults in turn. [The figures of 0.3.0](secondary-figures.md#faults-and-full-links) has its table.

| Observation | Consequence |
|---|---|
| Jitter of 40 ms did close a gateway's window this time. It lost all its clients within 14 s, and still refused their return 20 s after the fault | [Fixed later](#jitter), in virtual time. The zone was then cut off with that gateway empty. The other five reached their limit of 17,950 connections, and it alone admitted the rest, at 350 to 1,700 a second |
| Each displaced client tried its home about every 2 s. The empty gateway spent 2.6 cores on refusing 2,700 to 5,500 dials a second, tunnel included, and every gateway did so after the restart | The period doubles after a refusal. In virtual time 20 clients had dialled 283 times in a minute, and now dial at most 160 times. After the smaller restart, refusals fell from about 1,700 a second to 500 within 15 s |
| After the restart, 20,000 to 39,000 goroutines queued on each data node for up to 46 s. A later dump showed account syncs that waited for a read slot. A reporter's sync waits there too | A sync with nothing to read takes no slot. Not measured |
| Gateways verified 20,000 to 90,000 memberships a second of their 2.8 million, and 265,000 once traffic had ended. Pushes resumed after 30 s, and the backlog then saturated gateways and workers until the run ended | Not changed |

A second run had a third of the size, only the restart, and the doubled period. Pushes resumed after 12 s, and the rest of its 50 s was the backlog, on gateways at 5 of 6 cores.
So the handshakes, which took 12 s, are not the limit. The service accepts messages at the full rate while it can push none, and has little spare capacity to deliver them later.
Holding sends back until the indexes are loaded would only move that backlog to the senders. A snapshot of each gateway's index would avoid it, and is not built.

## A lost push

Both runs had violations of P7, 2 in 76 million observations and 1 in 13 million: a connected device lacked a group's last record until it synced. Reading the gateway found another fault, but not this one.
Only the second run's history was kept. That device's user was added 8 s after the restart, and it missed a deferrable commit 10 s later.

A cold gateway answers a summary only after many seconds. It lists every head that the device lacks, and so never pushes that device the [held commits](lazy-commits.md) up to them.
The device read only the heads of the groups in its request, and had joined this one since. It now reads them all (`TestSummaryReportsHeadOfGroupJoinedSinceItsRequest`).
The history fits that cause, but does not record summaries, and no run has confirmed the fix.

## One gateway in virtual time

The report gave 13 to 20 s for every fault of a gateway. A temporary build logged each delivery, authentication, ClientHello and probe, and the devices were split by
their gateway at the fault's start. Each figure is one run at full size. "Others" are the messages whose sender and recipient were both on healthy gateways.

**The report mostly measured the thefts.** Without any fault, seeds 41 and 42 were "normal" after 19 and 16 s. The thefts start a second before the fault, so the baseline has none, and
nearly every delivery of over 250 ms was of a message whose send had taken over 200 ms. The threshold is unchanged. The table uses a delivery p99 of 1 s instead.

| Fault, seeds | Its devices are normal after | Others' p99 in the 20 s | Cause |
|---|---|---|---|
| None, 41 and 42 | | 204, 377 ms | |
| Killed, 41 | 3 s | 215 ms | The rate of handshakes: half had moved after 1.2 s, and 90% after 2.6 s |
| Paused, 41 | 6 s | 178 ms | The [ping delay](heartbeats.md): half had moved after 2.8 s, and 90% after 5.1 s. Only 22 handshakes were refused |
| Noisy, 41 to 43 | 14, 0, 14 s | 140, 309, 474 ms | The link's window fell to 16 to 19 KB |
| Slow, 41 to 43 | 12, 7, 8 s | 432, 254, 422 ms | It judged itself slow after 7.5, 3.7 and 5.2 s, and the moves then took 3 to 4 s |

With seed 41, all devices also had a p99 of over 1 s in the second after a killed or paused gateway returned, and twice in the 10 s after the slow one's devices had left. That was not traced.

### Jitter

The model of the first fix drew each probe's delay independently. On a connection a probe also waits for the earlier ones, so most are near the maximum of the jitter. That is three times
the mean difference between samples, and the target was twice that difference. A smaller window sends its probes closer together, which lowered the difference further.
The base delay did not help, since one fast probe resets it. With ordered connections the model shows the fault at 1.2, 10 and 60 MB/s.

| Factor, and samples in the mean | 2, 16 | 3, 16 | **3, 24** |
|---|---|---|---|
| Model, 40 or 60 ms: mean part of the time in which writes wait | 55 to 81% | Not averaged; at most 17% | 0 to 3% |
| `noisy_gateway`, 41 to 43: that part | 55, 42, 56% | 0, 0, 0% | 2, 3, 0% |
| Its devices' delivery p99 | 931, 574, 1,669 ms | 264, 396, 516 ms | 416, 279, 358 ms |
| Seconds in which that p99 exceeded 1 s | 2, 0, 5 | 0, 0, 0 | 1 (for all devices), 0, 0 |
| `slow_gateway`, 41 to 43: normal after | 12, 7, 8 s | 8, **over 20**, 8 s | 11, 7, 11 s |
| `full_links`, 43 to 45: median delay of probes | 40, 40, 35 ms | 52 ms (43) | 49, 57, 49 ms |
| Its median lockout | 1.2, 1.8, 1.3 s | 1.6 s | 1.9, 2.0, 1.7 s |
| Its slowest lockout | 5.1, 14.9, 6.5 s | 4.2 s | 6.3, 10.9, 6.7 s |
| Its slowest revocation | 10, 37, 30 s | 19 s | 20, 31, 21 s |

With 16 samples, the start of a queue raised its own target. A replay of the probes of the run that never recovered put the first decrease at 2.7 s instead of 0.5 s. With 24,
a sample adds as much to the target as before, and six replays decrease when the old rule does. A factor of 4, and a decaying maximum of the drops in delay, were worse in the model with 20 ms plus jitter.

**The cost** is a longer queue on a very slow link, and 0.2 to 0.7 s more for the median lockout there. The links of `full_links` have about 9 Mbit/s, where one write takes 14 ms and probes show 12 ms of jitter. The closed-loop model at 30 and 450 Mbit/s did not
change with the factor. No real machine has run this change.

### Not changed

- A gateway whose *input* is full writes little. If its window is still large, writes seldom wait, and it may never judge itself slow: two of eleven runs, both with 3 and 16. Its peers' speeds also take seconds to arrive, and expire after 2 s.
- Counting a move as one handshake instead of two made `slow_gateway` normal after 6 and 6 s instead of 7 and 8. It also doubles the rate of returns after a lost zone, which was not measured.
- In the model, a constant delay of 40 ms, or 20 ms plus jitter, can still keep a window closed at 1.2 MB/s or less. We infer that the bytes in flight cannot fall to a quarter there.
- At `-size 0.34`, `full_links` exceeded P3's 60 s in both runs before the change (75 and 67 s), and in one of two with 3 and 16 (55 and 60.2 s). Its links shrink with the size, and its revocations do not.

## A restart of all nodes

**Set-up.** Real processes on eight cores of a busy host: three data nodes on one core, six gateways on two, and the worker, siblings and probe on five. The population of
`reconnect-storm.toml` was scaled to 4,200 users of 150 groups, with 6,600 connections, and 500 messages and 25 commits a second. All nodes were killed for 2 s, and a cold phone reported a theft every 2.1 s.
Three shards of each kind gave a gateway about half as many memberships on each shard as in the large run. A limit of 140 handshakes a second gave the same 8 s to connect everybody.
A temporary build pinned the nodes and counted the causes of dials and queries. The stall was 8 to 10 s here, not 30 s, and no call failed.

**Floor.** The costs are from profiles of such runs. The last column is calculated, for 9 gateways of 6 cores and 3 data nodes of 8.

| Step | CPU | In the large run |
|---|---|---|
| A handshake | About 1 ms | 2 s of all gateway cores; 7.8 s at the default rate |
| A membership, on the gateway and mostly under one mutex | 2 µs | 3 s for the users with a session |
| The same on the leader; a user's list of groups; a group in the cache scan | 0.8; 100; 35 µs | 2 s of all data nodes' cores |

So the index could be loaded when the last handshake ends, and a snapshot of it would save no time at the floor. The losses were waits:

| Cause | Change | Its own effect |
|---|---|---|
| A gateway had one request of 4,096 queries in flight for each shard. Goroutines on the leaders waited 100 to 170 ms for a processor, at each step. The large run's 20,000 to 90,000 queries a second fit about 1 s for a request | Up to 32,768 queries and 256 users in a request | 117,000 memberships of one shard, with replies delayed by 1 s in virtual time: 32 s became 9 s. That model assumes that a larger request takes no longer, so it is an upper bound of the gain |
| Nearly all clients are refused in the first second. That burst saturates the gateway, which then spaced their returns up to eight times too far apart, and was idle when they were due | Returns are spaced for the full rate. Admission still follows the processors | After a saturation of 0.1 s, all 160 clients connect in 3 s, where 30 of them did (`TestSaturationDuringRefusalsDelaysNoLaterHandshake`) |
| Clients stayed with the first gateway that listened | They wait up to 4 s for their preferred one | With the previous row, in single runs of 5,700 connections: 1,100 connections to a gateway that was no home became 380, and the last connected after 8 s instead of 13 s |
| Queries read a third of the groups in random order, while the cache scan waited for the processor | A large request waits for the scan | 18,000 random reads became under 1,000, in single runs. No gain in time was visible |
| The first elections are random. A few seconds later a leadership returned to a cold replica, and all summaries waited 3 s for its scan | The preferred leader scans as a follower | Not measured alone |
| Users without a session, half of the index, were loaded during the catch-up | They wait while records are being read | Not measured alone. Many still load between two reads |

Alternating runs with seeds 201 to 203. Times count from the start of the processes, which needed about 3 s to elect leaders. No run had a violation or a failed call, in 0.7 million observations of P7 each.

| | ac8f27e | With these changes | Also with a limit on concurrent lists of groups |
|---|---|---|---|
| Acknowledgement p99 under 1 s | 21, 23, 13 s | 16, 15, 12 s | 14, 16, 12 s |
| Delivery p99 under 1 s | 21, 23, 16 s | 22, 18, 15 s | 18, 20, 17 s |
| The same for the probe | 12, 17, 12 s | 13, 14, 10 s | 10, 15, 9 s |
| Lockout of a report at the start | 7.0, 3.7, 6.0 s | 7.1, 5.3, 4.5 s | 6.2, 3.4, 3.5 s |
| Slowest lockout of the six later reports | 2.9, 3.7, 4.2 s | 2.6, 3.0, 1.6 s | 4.0, 4.3, 3.6 s |

One more run of the merged code, with seed 204, gave 17, 21, 17, 3.5 and 5.1 s. So the gains in delivery and lockout are within the variation. The worker was saturated for the last 10 s of each recovery, and stalled for up to 3 s, after which some of its clients dialled again.
The limit of the last column, half of the cores, was meant to shorten the run queues. It showed no gain and was dropped.

Virtual time charges nothing for store reads, and showed no clear change with the build of the last column. `restart` (seeds 41 to 43) was normal after 17, 16 and 15 s before, and 17, 14 and 15 s after.
`lost_zone` (41 to 46) was normal after 8 to 10 s and 4 to 10 s. Its slowest lockout exceeded 3 s in two runs before and three after, with a maximum of 3.7 s in both.

**Wrong guesses.**

- Repeated queries, after timeouts or changes of the leader. Under 1% were repeated or asked for by cursor.
- A gateway that starts before the data nodes should refuse handshakes, because it later tells its clients that it is cut off. I keyed that on isolation, which a refused dial does not
  cause, so it never acted. The early handshakes are mostly useful, too: they overlap the data nodes' start.

**An invalid run.** With 10,500 connections, on cores that other work had taken, the worker ran out of file descriptors and 15,000 calls failed. One reporter could not start, so its theft was never
reported, and the checker counted its 150 groups as violations of P3.

## Three causes of the third peak run

These follow causes 2, 3 and 5 of [that run](where-the-time-goes.md#ranked-causes). The figures are from its nodes' metrics, or from virtual time with temporary tests. No run at the peak's size had these changes when this was written.

### Devices that left their homes

We first suspected that the returned gateways had reloaded their indexes, but no stream was reset. We then suspected the limit of connections. A device leaves that way only if both of its live homes are full, and it then has to go elsewhere.

The way that we could reproduce is a stall of the device's *own* link, as in cause 1. Two rounds of dials timed out, and the client put all other nodes ahead of its homes. It was dialling those when its link returned.
Another node now gets one attempt at a time, and only if the homes have failed for a round after such a node accepted a TCP connection. A revocation skips that check.
It first dialled only the other nodes from then on, so it never finished if those were down and a home returned. It now cycles through all nodes.

| | Before | One attempt at the homes after the check | **A round** |
|---|---|---|---|
| Membership queries after a stall of 15 s. 450 users, 4 of 12 gateways killed, seeds 1 to 3 | 1,053; 1,024; 920 | 296; 335; 327 | 4; 3; 9 |
| One client and 30 nodes: outages of 171 that end at a node that is no home. The preferred home is silent; refuses | 158; not run | 0; 135 | Not run; 0 |

With three silent homes a client still connects elsewhere within 5 s. A first version made the check after the second round, and needed 10 s.

The data nodes still serve queries and catch-up with up to all cores but one. In the run, each took 1 to 2.5 cores more, and goroutines waited at most 6 ms for one in any sample. The congested node's throughput fell
when its host withheld 1.5 to 1.9 cores. So a limit of half the cores would not have acted, and virtual time, which charges nothing for reads, cannot judge a lower one.

### A slow disk beside a lost replica

Each of 3 gateways sent 92 messages a second to each shard, as at the peak. One replica was killed, and another had the slow disk for 12 s more.

| Syncs | Delivery p99 in the last seconds of the fault; slowest delivery |
|---|---|
| 70 ms | 0.2 s; 1.0 s |
| 5 ms, and every twelfth 800 ms | 0.8 s; 1.7 s |
| 300 ms, seeds 1 to 3 | The backlog lasted until the fault's end; 9.1, 9.5, 9.3 s |
| The same, with the change below | About 1 s; 6.3, 6.5, 6.3 s |

So syncs of 70 ms limit nothing. But that was only the run's mean: the node had a write of over 0.1 s in flight, or a lagging applier, for 71% of the time. Its leader held 5.6 MB of proposals at 4,000 a second, which is about
what 30 gateways' minimum windows hold, at a latency of 1 s. **The windows had been dismissed too early.** They take any latency for a queue, fall to their minimum, and learnt an eighth of it in each round trip.
Whether that disk had the bandwidth for more is still unknown.

The table is from a model with the real windows. Its last column has 30 gateways that offer 1.5 times a leader's 6,000 messages a second, whose queue each request of a revocation shares.

| A delay that remains at the minimum | Longest wait: syncs of 0.3 s; 1 s; every twelfth 0.8 s and the others 1 ms | The saturated leader's queue after a minute |
|---|---|---|
| Joins the base by an eighth | 6.6 s; over 33 s; 10.7 s | 0.25 to 0.3 s |
| Joins it at once | 3.3 s; over 28 s; 6.2 s | Not run |
| And the window doubles again | 1.8 s; 11 s; 2.9 s | **1.1 to 1.6 s.** Each window adopted the queue of the others |
| Only while the base is below the target | 1.7 s; 11 s; 2.8 s | 0.5 s |
| **And only above twice the target** | 2.1 s; 11 s; 3.1 s | 0.2 to 0.25 s |

Syncs with an exponential distribution and a mean of 0.3 s still hold a window near its minimum, because each short one lowers the base. Subtracting the leader's wait for syncs from the samples would cure that.
It was not built: on a disk that lacks bandwidth, a revocation would then wait behind up to 256 MB of proposals.

### Gateways that were starved of CPU time

**Their verdicts were right.** Their hosts withheld 2 to 4 of 6 cores, mostly for the following 30 s too, and their pushes waited up to 7.6 s. They did move more devices than they had to.
A build that asked half of the clients and then waited 2 s was worse in every pair, so nothing changed. It ran `slow_gateway` without thefts, with seeds 1 and 2.

| The link carries | Worst second's delivery p99: as it is; by halves | Handshakes of all gateways |
|---|---|---|
| A fifth of its traffic | 7.6, 7.6 s; 10.7, 8.9 s | 433, 372; 439, 403 |
| 60% | 6.6, 12.3 s; 11.5, 19.9 s | 369, 394; 319, 128 |

In the run of 19.9 s hardly a device moved, so the detector probably never fired: 60% is near its threshold.

## Open

- A restart of all nodes under load needed a minute or more on separate machines, which have not run the changes above. No fault of a gateway ends there within its goal of 5 s.
- A data node that listens but has not finished its start makes gateways announce that they are cut off. In one run with data nodes 3 s late, a fifth of the clients then moved.
- Catch-up has a fixed share of the gateway's link, but not of the leaders' processors.
- A slow link takes 3 s to detect, and its clients then move at half the rate of handshakes.
- `full-links.toml` may have regressed. Single runs on one busy host delivered 17,700 records a second with 0.2.0 and 10,200 with 0.3.0, and were normal 6 s and over 35 s after the cap ended.
  On a saturated host 0.2.0 delivered 8,000. Three concurrent runs of 0.3.0 there delivered 7,700, 6,100 with the earlier reads and 7,100 with the earlier window.
- A later pair of `full-links.toml` ran side by side on one busy machine, with no violation. The simulators differ too: the newer one reconnects devices with calls in flight.

  | | 0.2.0 | a3af2cc |
  |---|---|---|
  | Deliveries a second; failed calls | 17,463; 96,813 | 12,312; 109,829 |
  | Slowest lockout; slowest revocation | 7.3; 32.0 s | 9.6; 14.1 s |

## A lost zone on one machine

`TestHeldLostGateways` scales each gateway's connections, handshakes, backlog and processors to a fifteenth. Both releases ran once, on a busy machine with a saturated worker,
which had a higher priority for 0.2.0.

| | Failed calls; violations | Slowest of 50 revocations | Last second with a p99 over 1 s |
|---|---|---|---|
| 0.2.0 | 0; 0 | 2.9 s | 56 |
| 0.3.0 | 0; 0 | 4.3 s | **74**, where the test allows 70 |

**So the test does not reproduce the loop.** It lacks the noisy gateway, and its users resume 20 groups instead of 150.

Nor did single runs in virtual time with 150 groups a user. A lost zone with a noisy gateway, 720 connections and survivors that were 88% busy made 1.2 handshakes for each connection on the gateways,
and was normal 4 s after the return. A restart of all nodes does show its stall there: the slowest delivery took 17, 23, 25 and 30 s with gateways that were 47, 67, 76 and 84% busy, after one handshake or two for each
connection. `TestFaultRestartOfBusyGatewaysStopsPushes` is the last of those, and gave 30.0 to 31.0 s in eight runs, against 1.1 to 1.4 s without the restart. No fix was tried.
