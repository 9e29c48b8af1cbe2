# Throughput on 3 to 24 machines

## Method

Virtual machines of 4 cores, whose network tunnels use the same cores and whose speeds differ by up
to 2x. Four group shards per node, and one `benchmarks/throughput` generator per three nodes: a closed
loop of 400 B messages over its own Zipf groups. Each row is one run, on different machines.

| Commit | Change | Messages/s on 3, 6, 12, 24 nodes | Share of linear |
|---|---|---|---|
| 5ab6d17 | | 89k, 142k, 194k, 301k | 80, 55, 43% |
| c6fc4e8 | Pacing, balancing by CPU, a limit per group in the generator | 109k, 158k, 299k, about 520k | 73, 68, 60% |
| 47392c8 | Cheaper flushes, congestion counted as load, redraws | 115k, 175k, 290k, 581k | 76, 63, 63% |

The first row has phases of 6 s, and its messages on 24 nodes were not read back. The others are the
medians of the last three of eight phases of 10 s. The changes of a row were not measured apart.

## Causes

**The first guess, placement by count, was only a part.** 24 equal one-core nodes on one machine served
154,000 messages/s with a p99 of 11 s, where 3 served 96,000. The closed loop's window collects in the
hottest group. Once a sender's cursor is more than 2,048 records behind, its duplicate check was a scan,
which slowed that group further. On three nodes this gave 11,000/s; with at most 1,000 messages in
flight per group, 64,000/s.

**Waiting at that limit was wrong too.** An overloaded shard's hottest groups are served last, so one
group stopped a whole generator for up to 39 s, also before any shard had moved. The generator now draws
another group and counts that. Redraws were at most 0.1% of the messages in the last row.

**CPU use hardly shows the limiting node.** At c6fc4e8 every node reported 73 to 87%, because faster
nodes spend their spare time on smaller batches: one synced its log 13,900 times and another 3,800. The
slow one had 30 write stalls. So a node now adds the time for which it is congested, and flushes are
cheaper (`message-storage.md`). No node had more than 5 stalls afterwards.

**The machine's CPU use is wrong under a CPU set.** Two nodes on one core each reported 50% and ended
with 10 leaderships each of 29. Measured on the cores that they may use, they report 95% and keep 2.

## Balancing

Balancing by load is deleted ([controllers.md](controllers.md)).

Moving leaders alone is too little, since every replica pays for storage. `load_balancer.go` moves
leaderships first and then follower replicas, and records each move as an offset, so that balancing by
count does not undo it. In the model of its test (24 nodes, a quarter at half speed, 4% noise), the
throughput goes from 54 to 90% of the ideal in two rounds, and nothing moves after the eleventh.

On 24 machines the phases gave 439k, 540k, 596k, 584k, 585k, 564k, 581k and 592k. Three nodes also rose
from 86k to 120k after their first phase, so warm-up is part of that; no run had balancing off.

In a later fault test, balancing during set-up left one of three nodes with 8 of 13 leaderships. A node
may now gain half as many. The model is unaffected; the table above predates that change.

## What remains

The goal of 80% is missed. Throughput doubles from 12 to 24 nodes; the loss is between 3 and 12.
A node's process spends about 54 µs per message with 3 nodes and 74 with 24. With three, a third of the
requests are local and every frame between two nodes carries a third of all shards. With 24, 96% are
forwarded, and a node makes about five times as many peer writes. In one profile each, peer connections
grew from 10 to 19% of the process. Every machine had 2.7 to 3.2 of its 4 cores busy at every size, 0.4
to 0.5 of them in the tunnel. Why the last core stays idle is not established.

## Fixed triples

Placement broke ties by a hash, so a node shared shards with most nodes of the other zones. It now prefers the node that already
shares most shards with a shard's other nodes. New clusters of 6, 9 and 24 nodes form 2, 3 and 8 triples, and a node has two Raft peers.
Fewer pairs of failed nodes then cost a shard its quorum. In exchange, a failed node's leaderships go to only two nodes.

We expected less CPU, and could not show it. Twelve one-core nodes at 12,000 messages/s, sharing 6 cores of a loaded machine with the generator, took
364, 337 and 348 µs per message with triples and 375, 348 and 320 without, alternating. Forwarded requests still connect all pairs.
Throughput on separate machines has not been measured again. Added nodes can still split a triple.

A founder recomputes the first placement from the topology, so a changed tie-break could have given a shard two sets of first voters.
The topology records which one its cluster uses.

## One machine

Release 0.3.0 was measured only on one idle machine of 32 virtual cores without AVX-512 IFMA. Each node was pinned to one core, and the generator to the others:

```sh
go run ./throughput -nodes $N -cores 1 -shards $((2*N)) -groups $((5000*N)) -in-flight $((2048*N)) \
  -connections $((8*N)) -rates 0 -zipf 0.7 -warmup 3s -duration 6s
```

| Nodes | Thousand messages/s, three runs | Share of linear | CPU for each message, µs |
|---|---|---|---|
| 3 | 61; 84; 88 | | 43; 32; 30 |
| 6 | 96; 113; 126 | 80; 67; 71% | 51; 47; 42 |
| 12 | 139; 166; 189 | 57; 49; 53% | 73; 63; 54 |
| 24 | 189; 252; 244 | 39; 37; 35% | 111; 81; 83 |

Every message was read back. The goal, now 85%, is missed. Nodes were 83 to 90% busy at every size, so the loss is in the cost of a message.
These figures do not compare with the 63% above, and we did not separate their causes. All nodes share one disk, memory and last-level cache, and the host's cores may be
hardware threads. A one-core node also serves a quarter as many requests over the same number of peer connections: with 24 nodes it forwards under three requests
to each peer in a period of 6 ms (calculated). Clients that dial the node of a group's leader would avoid the forwarding, but a device has one connection for all its groups.
