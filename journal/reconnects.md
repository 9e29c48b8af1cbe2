# Losing a gateway

**Problem.** Latency must be normal within 5 s of losing a machine. Devices took about 6 s to leave a partitioned node,
and all of them moved to the next address in the list.

## Leaving the node

Each client now has its own order of addresses, and dials the next one after 300 ms without a TCP answer. A node that is
cut off tells its clients. With three local nodes and 488 devices, latency was normal 0.9 s after a kill, 2.0 s after a
partition and 3.0 s after a pause (one run).

My first test of isolation was "no lease for 1 s, and most shards fail a probe". With 48,000 devices on three machines
it turned a kill into a collapse. This sequence is inferred from metrics and profiles:

1. The devices of the lost node fetched what they had missed. 28,000 fetches queued at one leader, and leases lapsed.
2. Each remaining node took slowness for a partition and sent all its clients to the other.
3. Requests behind a shed authentication got `UNAVAILABLE`, over 10 million times, which also makes a client leave.

79,000 of 1.44 million authentications succeeded, and latency never recovered. Isolation now means that the peer
transport hears nothing from most peers, which load does not cause. Those requests get `OVERLOADED`, and a client that
left a node for its refusals stayed longer on the next, which a fixed wait later replaced. In the rerun only the partitioned node announced isolation.

Three nodes on one core with 6,775 devices did not reproduce the loop. There a partition, 6 s after another node's
restart, cost 19 s before these changes, and 10 and 8 s after them.

## Subscribing again

A reply with a group's head can overtake a push, because they use different connections. The gateway then skipped to
that head and notified every local subscriber, and each fetched. More load meant more lag, so more fetches: 1,700 a
second beside 3,300 messages on one gateway. The leader now returns the missed records with the head, which also covers
a leader change.

The rerun showed the same race with removals. The subscription budget of one gateway stayed full for 40 s. A head that
overtakes a removal made the gateway verify all subscribers again, behind the backlog. Now only the new subscription
waits, and batches grew from 1,024 to 8,192 while the leader answered quickly. Tests cover the race, but its share of those
40 s was not measured.

## Losing a zone

In the peak run, the probe's acknowledgement p99 stayed at 6 to 26 s for the 20 s without a zone. A remaining node shed
113,000 subscription requests and served 229,000 fetches with 4 to 6 of its 8 cores busy.

**Roofline.** That node gains 11,000 sessions. From its profile we estimate 12 core-seconds for them: 1 for authentication, 6.5 for
1.65 million subscriptions and the heads of the shards with new leaders, and 4 for about 80,000 fetches. It also carries 1.5 times
its traffic, which leaves 2 cores. So recovery needed 6 s, after 2.75 s for detection, and a machine that is a quarter slower has no spare core.

**Wrong guesses.**

- The rate of admitting subscriptions and fetches. Three quarters of the fetches came after the fault, in the 15 s in which the simulator began its final sync.
- A shard without a quorum, because the p99 fell by exactly 1 s each second. In the goroutine profile every stream was open.
- Round trips. Three equal nodes 3 ms apart recovered in 5 to 12 s, and shed nothing.

**Cause.** Without a zone, every write waits for the slower of two replicas, so one slow machine delays all its shards. Taking 60% of one
remaining node's core reproduced the timeline: a p99 of 15 s that fell by 1 s each second, and shed sends. That the peak run had such a machine is
inferred; we have a profile of one remaining node only. The gateways then amplified the delay:

| Amplifier | Change | Its own effect |
|---|---|---|
| Send windows halved to 16, though sends were not what was slow. At 0.5 s that is 32 a second, and 57 were offered | Together they admit at least 512 messages for each core | `TestSlowReplicaDoesNotReduceMessageThroughput` sheds without it |
| A subscription waits for its slowest shard, whose batches shrank to 1,024 for being slow | Batches of 4,096 | Not measured alone |
| Waiting subscriptions filled their budget at 3,600 sessions, and counted as congestion, which limits a connection to 4 reads. A send waits for its group's fetch | A separate budget for 19,000 sessions; one read for each session | In `TestSubscriptionBacklogIsNotShedAndDelaysNoOtherRequest`, 9 of 24 requests pass without it |
| The goroutine that reads a connection took the feed's mutex for each group. Two profiles had 58 and 94 of about 600 blocked there | A queue with its own mutex | Not measured alone |
| Each missed group was a fetch, also for devices that had not moved but whose lease had lapsed | 32 MiB of recent pushes | 23,000-25,000 fetches became 1,100-1,500. It adds 1.4 KB for each device in the delivery benchmark, and 3.4 KB when full |
| A message for each topic between nodes | Columns | `BenchmarkSubscriptions`, three runs: 6.7-7.5 µs for a group after a leader change became 2.9-3.5, and 2.7 ms for a device 2.1-2.3, much of which is the model |
| A client waited 2.75 s for a silent node | After 1.3 s it dials another, and moves if that answers first | Not measured alone |

A shorter read timeout would have been simpler, but a stalled phone link would then move devices too. A second handshake tells the two apart.

**Measurements.** Three nodes of one core each, 3 ms apart through proxies, with 6,000 online devices of 150 groups and 1,700 messages
and 50 commits a second: about the sessions for each core of the peak run. One node is paused for 18 s, so it is silent to peers and clients.
The slow node shares its core with a busy loop at nice -2, and is saturated by its ordinary traffic. Times run until the last second with a
p99 over 0.5 s, in three alternating runs. The later build also has other CPU savings, of about 0.2 of 1.55 cores.

| | d69aec8 | 0c8da02 |
|---|---|---|
| Equal nodes: acknowledgement | 5, 6, 11 s | 2, 2, 2 s |
| Equal nodes: delivery | 5, 7, 12 s | 2, 5, 4 s |
| One slow node: acknowledgement | 10, 14, 16 s | 5, 7, 6 s |
| One slow node: delivery | 10, over 18, 17 s | 7, 8, 9 s |

**On three machines** (e91aa13, 48,000 online devices, one run), the probe's latency was normal 2.8 s after a kill. A partition 20 s after that
node's return moved 45% of the devices. The probe's acknowledgement p99 was at most 0.34 s from 5 s after it until it healed, but that is not normal, and the workers' delivery
p99 was 14 s. That run showed three more causes, which 0c8da02 addresses. Tests cover each; the local population is too small to show their gains.

- A revocation of 3,000 groups began 2 s into the partition. Some 300,000 fetches followed, and a node sent 180-250 MB/s, its tunnel's limit. We infer that they
  were for its commits, which exceeded the 128 KiB of missed records that a device then asked for. It now asks for 1 MiB, and the sessions of a connection
  share one copy. Devices with their own connections still need those bytes.
- One node ended with 78% of the sessions, because displaced clients went on to their next address. They now dial their preferred one first.
- Deliveries took up to 3 s whenever the restarted node gained leaderships. No group was pushed until its head had been compared, and that node read each head from
  disk. The leader now pushes all events to a gateway that is resubscribing, and names the groups that changed before, which are compared first.

The same schedule at 673a239 (one run, other machines) had no violation. The probe was normal 6.9 s after the partition instead of 17.9 s, which still misses the goal, and the
workers' delivery p99 peaked at 8.7 s. The probe's delivery p99 after the restart was 0.66 s instead of 1.8 s. The report gave 19.8 s for the kill, and we suspected a regression.
The probe was normal after 2.8 s as before; a large revocation 18 s later then raised its acknowledgement p99 to 0.35 s for two seconds, with one of the two nodes sending
179-197 MB/s, and the report counts until the last such second. The workers' deliveries took 5.8 s to recover from the kill instead of 3.8 s; the cause is not established.
In steady state the nodes used 1.93, 1.65 and 2.02 cores, against 2.24, 1.96 and 2.07.

## Returning to a recovered node

Each client prefers one node, at random, and tries it every 15 to 120 s while it is elsewhere. That evens out the load with no state in the
cluster. For a zone of the peak run it moves about 1,000 devices a second, the workload's ordinary rate of reconnects. The client moves only once the node
has authenticated a session, and keeps the previous connection until its calls are answered.

In the setup above, at 500 messages a second, a node was killed for 6 s. The sessions went from 2,969, 0 and 3,037 back to 2,000, 2,002 and 2,004 within 120 s of
its start, and no call failed (one run).

I did not build redirection by the nodes. It would also serve clients behind one load balancer address and could relieve a slow machine, but it needs every node to know
the others' load, and moving clients away from a slow node caused the collapse described first.

## A lockout while a node or zone is lost

A cold phone took 3.2 s in `zone-loss.toml`. The guess was a dial to a dead address, but the partition had begun 0.5 s after the report, in the
middle of the handshake. Only a node that sent nothing at all was skipped, so the phone waited for the whole read timeout.

**Floors.** A silent leader is replaced after 0.6 to 1.1 s, and a client leaves a silent node after 1 s. Both run at once. A lockout
also waits for the lost gateway's lease: 2.1 s from the fault, which may come 0.8 s after the report of a cold phone. That is 2.9 s.

| Change | Its own effect |
|---|---|
| A handshake that stalls is abandoned after 0.8 s and two round trips | Saves about 1 s in that case, by calculation |
| A new leader counts inherited leases from before its election (`leases.md`) | Saves the election, by calculation |
| A client whose node is silent tries every other node, not only the next | With a second node down, the probe had waited 2.2 s instead of 1 s |

`failover-small.toml`, one run of each build on each of seven 4-core machines, in alternating order. They were 80 to 95% busy. The later build has other changes too.

| | e4f1990 | 84fedd9 |
|---|---|---|
| Zone partitions with a lockout over 3 s, of 21; slowest | 10; 4.2 s | 0; 2.9 s |
| Faults of one node with such a lockout, of 28; slowest | 4; 3.6 s | 1; 3.03 s |
| Probe's worst delivery p99 after a kill; a pause or partition of a node | 0.18 s; 1.4 s | 0.12 s; 1.5 s |
| The same for a zone | 2.4 s | 2.6 s |

A delayed message is sent at the start of the fault, so those figures are also the times until latency is normal. They did not improve. The local proxies accept
a connection to a lost node, so each one that a client tries costs 0.4 s. A shorter lease would leave more slack for the lockout, but would lapse in elections.

## Open

- A machine that its ordinary traffic saturates still delays all its shards while a zone is lost. Only headroom prevents that.
- A restarted node's group cache is empty, so it is slow as a leader until the gateways' head comparisons have filled it.
- A device that has received nothing for over 2 s notices a silent node only after its 10 s ping.
- Connecting costs 2.1 to 2.3 ms in the delivery benchmark. By its profile, TLS is 0.6 ms, the gateway's tables 0.3 ms and
  authentication 0.1 ms. Most of the rest is the benchmark's model of the leader, and garbage collection. The simulator's devices share
  connections, so the runs above omit the TLS.
