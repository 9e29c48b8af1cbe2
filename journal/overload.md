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
