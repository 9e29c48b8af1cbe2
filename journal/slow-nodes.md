# Moving work off a slow node

**Problem.** A node with a tenth of its bandwidth still answers heartbeats, so it kept its leaderships and clients. The
load balancer sees only processor use, and acts after tens of seconds. The goal is 10 s.

Each probe reply carries its sender's queue delay, so a node compares itself with its peers without a coordinator.
Leaderships leave through the impairment that a full disk also sets, and clients through the notice of an isolated node.

The runs are single ones of `workloads/zone-loss-small.toml` on a busy host, unless stated otherwise.

| Rule | Result |
|---|---|
| The delay exceeds 50 ms and four times the peers' median | A slow node was emptied. But while a zone was lost, node after node judged itself slow, and two of four held all 25 leaderships. On six machines sessions swung between 1,400 and 7,700 for each node |
| Also: a full link that carries half as much as the peers' is only busy, and a peer whose pushes wait has no spare capacity | No node shed work in six runs of the zone's loss |
| Also: a data node compares itself only with data nodes, and one that sends 1.5 times as much is only busy | Added after a run on nine machines in which one of three data nodes held all 13 leaderships. We infer that the six idle gateway-only nodes set the median. Only a unit test covers it |

I had assumed that a short queue means spare capacity. Flow control keeps queues short on a full link, so it does not.

With the second rule and one node limited to a tenth of its traffic, that node led no shard after about 3 s, and had
1 of its 180 sessions after about 10 s. The probe's latency was normal after 4.9 s, and no call failed. A slow processor or disk
feeds the same delay, and was not measured.

An emptied node looks healthy, so it waits a minute before it takes work again. A lasting fault therefore costs a few seconds
each minute. Its replicas are not moved.

## Speed instead of delay

Those rules still fired during set-up and on noisy hosts, and each exception covered one more symptom. The error was the measure: delay
rises with load, so it cannot tell a slow node from a busy one. Package `slowness` compares the work that a resource completes in a busy second.

| Decision | Reason |
|---|---|
| Most peers must be three times as fast | Healthy machines of one type differed by two, and the goal names ten |
| A slow node reports a speed of zero | A second node of three then lacks a faster majority, so nothing cascades |
| Saturated processors suspend the other two measurements | They lengthen probes and syncs |
| Peers are asked only while a resource is busy | An idle cluster sends nothing, and gateways, which do not probe each other, can be compared |
| A slow disk moves no clients | A gateway does not use it |

Single runs on three machines of 4 cores, with 2,650 connections and 2,000 messages a second:

| Fault on one node | Its last leadership left after | Its clients left after |
|---|---|---|
| A quota of 0.4 cores, where it used 1.0 | 5.3 s | 7.7 s |
| 45 Mbit/s, where it sent 150 | 4.3 s | 5.8 s, but for 2 of 872 |
| Syncs of 35 ms instead of 2.3, timed from the start of traffic | 3.8 s | They stay |
| Syncs of 4.5 ms instead of 0.8 | They stay | They stay |

No other node became slow in those runs, nor any node in the overloads of [triple-load.md](triple-load.md). A lowered clock rate is tested only in the model.
With a tenth of its *traffic* as bandwidth, a node on one machine lost its elections before the detector fired, and latency was normal after 6 s.

The first two runs showed another cause of uneven leaderships. The load balancer took the emptied node for an idle one, and gave it 12 of 25
on its return. A slow node then reported no utilization, and the load balancer was later deleted.

Moving clients off a node whose pushes lag ([push-bytes.md](push-bytes.md)) is deleted. With it, `zone-loss.toml` on separate machines was normal after 36 s, and without it after 18.
