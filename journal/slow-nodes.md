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
