# Replication: batching and storage

The goal was 200,000 durable 400 B writes/s on three nodes of four cores, which allows 20 µs per write
on each node. `go run ./internal/cluster/benchmark` measures it without the services. Each write is
routed over TLS and stores a record and a head under one of 100,000 Zipf-distributed keys in 18 shards.
CPU per write is summed over the three nodes and includes the load generator.

## First design

One event loop runs every Raft group and does no I/O. The commands that arrive during one log sync
become one Raft entry per shard, so Raft's cost is per batch. A goroutine per Raft group was not built:
it would need another stage to merge messages per peer and records per sync.

Raft's `Storage` interface is synchronous, so a lagging follower would make the loop read the disk and
miss heartbeats. The log returns placeholders of the right size, and another goroutine loads the data.

That version (5d50907) reached 200,000 to 254,000 writes/s, but used 2.2 to 2.5 cores per node at only
40,000/s. At saturation the profile showed Pebble's table writes (26%), flushes and compactions (22%)
and skip list inserts (18%). At 40,000/s it showed system calls (28%) and goroutine wake-ups.

## Each change alone

CPU per write in three alternating runs. The machine's load average rose from 10 to 90 during them,
which enlarges batches by itself, so compare within a column.

| Change | Load | Run 1 | Run 2 | Run 3 | Cost |
|---|---|---|---|---|---|
| None | 40,000/s | 198 µs | 196 | 125 | |
| Delay the next round by 0.5 ms per extra shard | 40,000/s | 158 | 169 | 118 | +0.3 ms at the median |
| At most 1,000 writes/s per connection | 40,000/s | 173 | 185 | 99 | +1.2 to 1.5 ms; +8 ms in run 3 |
| Both | 40,000/s | 136 | 148 | 111 | |
| None | saturated | 44.3 | 45.1 | 43.7 | |
| Separate values of 256 B or more | saturated | 39.3 | 39.9 | 32.5 | a second block read per value |
| Merge and sort a batch's writes | saturated | 41.9 | 41.5 | 36.7 | one more copy |
| Level 0 compaction threshold of 12, not 4 | saturated | not run | 38.8 | 36.6 | more tables per read |

All were kept. Sending commit notifications with the next frame cut peer writes at 1,000/s from
2,305-2,526 to 1,800-1,848 a second per node; its CPU gain was within the noise.

Together (c1850da), on an otherwise idle machine, in three alternating runs:

| | Before | After |
|---|---|---|
| Writes/s, saturated | 203,745; 199,726; 254,354 | 313,125; 303,638; 323,444 |
| Cores per node at 40,000/s | 2.46; 2.18; 2.54 | 1.58; 1.38; 1.56 |
| p50 at 40,000/s, ms | 2.7; 8.3; 2.9 | 5.0; 3.7; 4.0 |
| p99 at 40,000/s, ms | 16.6; 33.3; 14.2 | 33.8; 7.7; 8.0 |

The two 33 ms runs had 53 and 77 s of virtual CPU wait on the host. At saturation a write now costs
11 µs per node, over half of it in Pebble. The runs last 25 s, so deeper compactions are not included.

The benchmark sends only writes, and so missed a bug: overlapping read barriers dropped a replica from
the loop's work list, which stalled the shard for up to 100 ms. Fixing it took a sync of 3,000 groups from
1,562 to 239 ms (one run each).

## What did not help

Point reads dominate joins. `BenchmarkStoreReadModifyWrite` with 2,000,000 iterations, in single
concurrent runs on a loaded machine, took 103 CPU seconds by default; 109 with 4 KiB blocks; 102 with
those and single-level indexes; 107 with a level 0 threshold of 4; 103 without value separation; and 84
with a 1 GiB cache. Only the cache matters. Its default stays 256 MiB for small nodes.

## Many nodes

100 nodes took 14 to 16 s to become ready, against 2 s for 30. TLS handshakes were the first suspect,
but `WaitReady` waited for each shard in turn with a 20 ms poll. It now probes all shards in each round.
A 50-node benchmark run, with 4 s of fixed waits, fell from 18.7, 17.9 and 18.1 s to 6.1, 6.2 and 6.7 s.
100 complete nodes were timed again only on 12 shared cores at a load average above 200: 49 to 90 s.

The cause in complete nodes was the readiness check: each node called every shard, which connected all
pairs of nodes. It now samples 24 shards. 100 nodes start in 5.9 s and 30 in 1.2 s on an idle 32-core
machine (one run; the old check was not timed there). On 4 cores 100 nodes still need 84 s, because
their heartbeats alone take that many cores.

Planning took 9 ms for 100 nodes and 480 ms for 1,000 (six shards per node). Skipping the search for a
replica that no node could improve on made that 2.6 and 31 ms. Each change also sent the whole topology
to every node; a report is now answered with the changes since the node's version, under 1 KB for a few
moves. The placement log and each node's `topology.json` still hold whole topologies, which is linear.

## One period for the whole node

With complete nodes, `benchmarks/throughput` needed 160 µs per message at 40,000/s and 50 at saturation.
The difference was system calls, wake-ups and Raft rounds with a few commands each. The limit of 1,000
writes/s applied to each connection, so it allowed 46,000 on a node with 23 peers. Package `pacing`
replaced that limit and the delay per shard.

Independent timers make a request wait half a period at each stage. Placing the stages one after another
on a wall-clock grid makes it wait once. A prototype with fixed settings, 30,000 groups, single runs of
5 s on an idle machine:

| Variant | Cores | p50, p99 in ms |
|---|---|---|
| Before (two runs) | 6.4, 6.3 | 5.2, 10.7 |
| Forwarding and Raft rounds every 6 ms | 4.4 | 8.0, 14.5 |
| Also reads of busy client connections (kept) | 3.6 | 9.4, 18.9 |
| That, and replies between nodes wait 0.3 ms | 3.6 | 9.4, 21.9 |
| That, and responses to clients wait 1 ms | 3.6 | 10.3, 20.0 |
| The last with a period of 8 ms | 3.2 | 12.1, 26.4 |
| 8 ms and 6 group shards instead of 16 | 3.1 | 12.2, 25.1 |
| 8 ms and 2 cores per node | 2.9 | 13.0, 35.0 |
| No pacing, 2 cores per node | 4.2 | 6.9, 40.1 |

6 ms is the longest period within the p99 goal of 20 ms; it doubles the median. Paced reads, since deleted, help only
connections that carry many sessions, and were later deleted. The stages are 1.5 ms apart instead of the prototype's 1 ms,
because Go's timers can be 1 ms late and a request that misses a stage waits a whole period. Replies and
log writes wait a twelfth of a period. That gained nothing here, and is meant to bound their rate when
replies complete one by one or clocks disagree.

The product, with 100,000 groups, needs 4.0 cores against 7.05 for NATS: 57%, not the half that was the
goal. At saturation a message costs 41 µs, so the floor is 1.6 cores. In a profile at 4.2 cores, applying
took 21%, flushes and compactions 21%, client reads, decoding and writes about 25%, the scheduler 7%,
peer connections 8% and Raft 6%.

Not adopted:

| Option | Result |
|---|---|
| Huge pages for the heap | 92.3, 92.6, 91.1 against 93.6, 95.2, 94.5 µs per message, alternating |
| `O_DIRECT` for the log | In a loop of 60 KB synced writes, 100-125 µs of CPU against 125-206 for a recycled segment and 214-294 for a new one. Catching up a follower would mix cached reads with direct writes |
