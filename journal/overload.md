# Shedding load at the gateway

## Problem

P3 gives a revocation 60 s whatever else the service is doing. The first admission control had only
fixed byte budgets: 256 MiB of requests in flight for a node, with fractions for a shard, a group and a
session, and twice the budget for revocations and refreshes. I guessed that admitting a refresh first was
enough. It was not. `workloads/faults.toml` on five 2-core machines had an acknowledgement p50 of 10 s,
and 16 of 40 revocations took 60 to 112 s. 256 MiB is about 60,000 small requests. A refresh was always
admitted, and then waited behind them in the peer connection, the validation queue and the log. The load
generator was saturated in that run too, so it does not isolate the cause. `workloads/overload.toml` does.

## Options

| Option | Result |
|---|---|
| Smaller fixed budgets | Not tried. The right value is throughput times acceptable delay, which differs over tenfold between our machines |
| Priority in every downstream queue | Not tried here. The Raft log and the apply loop are ordered, so they cannot have one |
| A window for each shard and class, driven by latency | Chosen |

A window halves when most requests of a 100 ms interval exceed their target (150 ms for messages, 400 ms
for the rest), doubles when most take under a quarter of it, and otherwise grows by a sixteenth. Requests
admitted before a decrease do not count, so one failover halves a window once. Messages and commits have
separate windows because fast messages would hide a queue of commits.

Refusing costs CPU as well, so the retry delay follows the ratio of refusals to admissions, up to 3 s. That
made it matter that a sibling has priority from its first refresh. Priority used to arrive by push or lease
grant, which the reply to Revoke can overtake. Now that reply grants it too.

## Measurements

`workloads/overload.toml`: three nodes together on one core, offered 6,000 messages and 2,500 commits a
second, six revocations of 100 groups. One run each, on a shared and busy host.

| | Byte budgets (b591fb1) | Windows (e1bffdd) |
|---|---|---|
| Report to acknowledgement | 1.2 to 13.6 s | 0.36 to 1.8 s |
| Report to done | 3.6 to 40.2 s | 0.62 to 3.4 s |
| Leaderships that node 1 acquired (about 8 at the start) | 35 | 9 |
| Failed lease renewals on node 1 | 16 | 0 |
| Messages a second | 3,514 | 1,758 |
| Commits a second | 641 | 1,308 |

The mix shifts towards commits, whose target is looser. Ordinary latency does not improve: an open-loop
backlog now waits in the clients.

In a model on a virtual clock (`TestOverloadKeepsSharedQueueShort`), three times the capacity is offered for
10 s. The server stays fully busy, and its queue peaks at 0.62 s.

## One large commit

`workloads/phones.toml` on separate machines then failed differently. A 411 KB commit in a group of 5,000 was announced
instead of pushed, and 3,500 devices each fetched it from the leader: 1.4 GB on the links between nodes. 700,000
requests were shed and 3,885 SDK calls failed while the CPUs were idle. The windows made it worse. A single slow request
could take one to its minimum, a single large one then filled it, and refused clients stayed away for 10 s.

- A field of 16 KiB or more now goes to a gateway once, and afterwards as a digest. Answering fetches from the gateway's
  own copy would save the call too, but would give up linearizable reads and would not cover trees or conflicts.
- A connection with several subscribed sessions is pushed one copy.
- A window that is nearly empty grows whatever the latency, a request costs it at most 8 KiB, and the retry delay is
  at most 3 s.

After these changes, one more run of `workloads/overload.toml`, with the nodes' core shared with other work, finished its
revocations in 1.1 to 5.0 s and served 3,785 messages and 962 commits a second, with no failed call, and on node 1 no failed lease renewal.

## Shedding below capacity

At peak traffic the gateways shed millions of requests on half-idle nodes. A full window refused at once, so any
latency spike sent clients away for seconds, and 150 ms between replicas held a window at its minimum.

- A request now waits in its window for up to 3 s, and the target is added to twice the shard's lowest latency.
  `TestNothingIsShedBelowCapacity` offers 3,000 requests a second through 2 s failovers, 300 ms spikes and a constant
  400 ms, and none is refused.
- Serving sessions above their fair share strictly last starved them during a burst. They now wait 0.5 s longer.
  `TestFetchBurstIsNeitherShedNorQueuedAtShards` failed 10 of 40 runs before that, and 4 of 80 after. Additive window growth
  made it worse (14 of 60). Holding reads in their connections from an eighth of the budget, not a quarter, made it rare.
  It still failed 1 run in 621, and I wrongly relaxed the test. The mean wait is under 1 s, but windows that share a bottleneck
  do not converge to equal sizes, and the queued reads collect in the smallest. In 139 instrumented runs the longest wait had a median of 1.2 s. In the
  worst it was 2.6 s, with 2,621 reads behind a window of 66 while the others had 164 to 272. Refusing such a read only makes its device send it again,
  so it is now shed only if its shard has served no read for 3 s. The strict test is restored and passed 1,398 of 1,398 runs.
- Slow commits shrink a window only if they belong to three groups, because a commit also waits for its own group.
- I kept windows starting at their maximum of 16,384. That was wrong: one halving takes a round trip, and 28,000 fetches
  reached one leader first ([reconnects.md](reconnects.md)). A window is now at most twice what its shard completes in
  the target time, or 64, and reads have their own.

`overload.toml`, single runs on a busy host: the slowest revocation took 3.4 s with queues alone, and 2.5 and 2.1 s with
the final windows. Calls that exceeded 60 s were 0, 26,310 and 0. The host was slower in the second run (set-up 32 s
against 13 s in the third), and the previous design lost 2,624 calls under such conditions.

Send windows later got a minimum for each core ([reconnects.md](reconnects.md)). In five alternating runs of `overload.toml` at 177f717 on a busy host, the
slowest revocation took 4.7, 4.6, 23.3, 1.6 and 6.2 s. Without that minimum and with the 3 s timeout of reads, it took 3.6, 2.3, 2.9, 38.8 and 1.4 s. The medians of
messages a second were 1,908 and 1,335. No run had a violation. So those two changes may cost a revocation under overload about 2 s. Each build had one run that
was several times slower, with failed calls.

To separate a regression from the host, the current build and d69aec8, which precedes all the failover changes, then ran at the same time on different cores, one run each:

| Condition | Slowest revocation: current, d69aec8 | Failed calls |
|---|---|---|
| A busy loop leaves the three nodes 42% of their core | 4.5, 3.6 s | 27,140; 44,774 |
| All nodes are stopped for 1.8 s seven times, while other work triples the set-up time | 10.2, 9.9 s | 47,317; 65,000 |

An earlier pair with those stops was ended before either build had written its measurements. The builds degrade alike. In the run of 23.3 s the simulator, on other cores, also started
operations up to 4 s late, so we infer a stall of the host. Neither outlier was reproduced.

A base latency that rises suddenly is learnt at only 2 ms a second, because it looks like a queue.

## Slow readers

Refusing requests from a client that does not read was wrong too: a 2-byte request yields a 60-byte refusal,
so each such connection could still queue 64 MiB. The gateway now stops reading instead, and the frame that it
holds meanwhile stays charged to the input budget.

## Slow connections with many sessions

On machines that send 140 MB/s, set-up stalled with idle processors. One gateway had deferred 1.1 million pushes, served
2.2 million fetches, and dropped 654,000 responses that it had computed. A deferred push became one fetch for each
session, which kept the connection slow.

- The gateway now fetches a deferred range once for the connection. In `TestSlowSharedConnectionReceivesEachRecordOnce`,
  at eight times the link's speed, 20 sessions receive every record in under 1.02 times the records' bytes.
- Reads wait in their connection while its output and their expected responses exceed 2 MiB. Messages pass them.

The next set-up on those machines finished in 250 s, but the simulator and the group service had changed too, so this
change's own gain there is unknown. A local comparison over 4 Mbit/s links showed no difference (522 against 530
messages/s), probably because socket buffers absorbed the backlog before the gateway saw it.

# Classes, and one control law

[triple-load.md](triple-load.md) and [controllers.md](controllers.md) continue this entry.

The windows above bounded requests, not bytes. On full links the cluster collapsed ([full-links.md](full-links.md)):
`workloads/zone-loss-small.toml` fell to no messages at all. Unless stated otherwise, a figure below is one run of that workload
on a host with a load average of 70 to 230, so only large differences mean anything.

## Steps

| Build | Of 600 messages a second | Slowest lockout; done |
|---|---|---|
| A socket for each class and a limit on bytes between nodes, with the previous push path | 394, and falling | 10.9; 12.4 s |
| Pushes also wait for the link | 441 | 4.0; 5.0 s |
| The link's window follows a quantile of its probes, and a call waits for a leader that answers | 447, with no repeated send | 2.8; 3.6 s |
| Clients and leaderships return sooner | 508 | 4.8; 5.3 s |
| The newest message first; a silent node is skipped after 0.4 s | 528 | 1.5; 2.2 s |
| Looser targets (below) | 579 | 2.8; 3.2 s |

The first and last runs lasted 100 s and the others 60 or 70 s, so their means cover different parts of the recovery. Four nodes cannot carry
the load, and after the zone's return the links stay about 98% used until the backlog is served, about 70 s later. 382 calls of the last
run waited over 60 s. That misses the goal of 5 s.

## What failed

- **Round-trip delay** was rejected by reasoning: it includes the peer's queue, so a saturated peer would throttle an idle node. One-way delay needs no common clock if
  its base is kept between the transit time and that time minus the round trip's excess.
- **The minimum delay of an interval.** One probe that overtook a burst doubled the window, which stayed at 200 KB on a link of 0.9 MB/s. A quantile gave 16 to 30 KB.
- **Learning any delay that remains at the minimum window.** A window reached 7 MB on a link of 3.9 MB/s. We infer that the base had risen to the whole queue. It now rises slowly beyond 15 ms.
- **Failing a call after 5 s.** 300 to 500 sends a second were repeated although their leader was answering others.
- **Serving requests before pushes.** In the model the link then accepted messages at three times the rate at which it could deliver them, and delivered a third of its capacity.
- **Serving the oldest message first.** After seconds in the queue, 15% of sends had lost their epoch, and their refusals carried 1.3 MB/s of records that the devices already had.
- **A target of 25 ms for messages, with windows as small as 4.** It met every goal in the model, in which a message has a fixed cost. `overload.toml` revoked in at most 1.0 s. But on an idle machine the
  closed loop fell from 244,000, 340,000 and 309,000 messages a second to 161,000, 167,000 and 178,000, in a build with other changes too. On nine machines, a steady 50 to 70 ms that the sends
  did not cause held the windows at their minimum. The target is 150 ms again, with a minimum of 32. So under an overload of processors a revocation's request takes 4.5 times as long
  in the model, which misses the goal of twice its idle time. That needs a measure of the processors' own queue, not of latency.

## Each controller switched off

The model is `closed_loop_test.go`, at three times the capacity. The cluster has links at a third of its traffic for 40 s. Those three runs used the 25 ms
target and shared 32 saturated cores with nine others, so they separate only the first row from the rest.

| Off | Model: part of capacity delivered; slowdown of a revocation | Cluster: slowest revocation, s | Deliveries a second | Kept |
|---|---|---|---|---|
| None | 0.97; 1.6 | 4.2, 8.2, 3.8 | 1,562, 1,793, 1,396 | |
| The node's link | 0.99; 68 | 26.5, 24.1, 18.7 | 1,016, 1,370, 1,545 | Yes |
| The pause behind late pushes | 0.33; 1.9 | 2.8, 8.2, 3.3 | 1,361, 1,234, 1,340 | Yes |
| Request windows | 1.00; 351 against 5.7, with the processor as bottleneck | unfinished, 7.6, 4.0 | 1,218, 1,357, 1,272 | Yes |
| The link to each peer | | 2.7, 7.4, 5.0 | 1,740, 1,798, 1,613 | Yes, with no gain shown. It is for a receiver's full link, which this workload lacks |
| A connection's read queue | | 5.1, 7.6, 2.2 | 1,738, 1,780, 1,450 | Yes, as a bound on memory |

Deleted without a measurement of their own, because something replaced them: the adaptive retry delay (the SDK's budget), the 3 s queue
timeout (deadlines), the bound by completion rate and the count of slow groups (the common law), and the SDK's detector of push congestion ([slow-links.md](slow-links.md)).

Server cores at 40,000 messages a second, `benchmarks/throughput` with 10,000 groups on an idle machine, three alternating runs:

| Off | Cores | p50, ms | Kept |
|---|---|---|---|
| None | 4.08, 3.87, 3.74 | 10.3-10.7 | |
| The pacing grid, so a batch forms only while a round is in flight | 8.01, 7.98, 7.81 | 3.9-4.5 | Yes |
| Paced reads | 4.43, 5.05, 4.24 | 8.8-9.1 | Later deleted |
| `rawsocket` | 4.09, 4.70, 3.97 | 10.4-10.9 | Yes |

169307f took 3.86, 2.88 and 3.28 cores in the same runs.

## The final targets

Three alternating runs on an otherwise idle machine of 32 cores. The later build has many other changes, and ran its four workloads at the same time,
where 169307f ran one. Its lower throughput on one core is therefore not attributed to a cause.

| | 169307f | 952572d |
|---|---|---|
| Closed loop, thousand messages a second | 231, 299, 321 | 249, 220, 258 |
| Three nodes on one core, offered 4,500 messages and 1,500 commits a second: slowest revocation, s | 3.6, 6.5, 2.5 | 1.4, 1.1, 1.0 |
| Messages a second there | 3,102; 2,636; 3,676 | 1,340; 1,968; 1,943 |
| Commits a second there | 1,320; 1,241; 1,455 | 466; 642; 632 |
| Latency normal after a kill; a pause, s | | 0, 0, 0; 1.0, 1.0, 1.0 |
| After a node; a zone is cut off, s | | 2.0, 2.0, 1.9; 1.0, 2.0, 5.0 |
| 300 groups done with no fault: median; maximum of 4, s | | 0.6, 0.5, 0.5; 0.8, 0.5, 0.5 |
| The same with links at a third of the traffic | | 0.9, 1.0, 1.3; 2.9, 4.5, 3.0 |
| Deliveries a second there, of about 2,300 at a third of the unlimited rate | | 1,600; 1,317; 1,521 |

## Traces

A trace context in each log entry and push would cost every record bytes. A record ends in an authentication tag, so a hash of its end
gives the gateway that accepts it and those that push it the same trace ID and sampling decision.
