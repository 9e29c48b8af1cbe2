# Server CPU at 40,000 messages a second

## Problem

Three nodes needed 57% of the cores of NATS JetStream, against a goal of 50%. With full batches a message
costs 37 µs, so the roofline is 1.5 cores.

Go's profiler misled us: it omits the runtime's monitor thread, and one of its profiles had 1% in the goroutines that handle client
frames where `perf record -e cpu-clock -g` found 6%. With `perf`, a message cost 103 µs on a shared machine:

| Client connections | Memtable | Peer connections | Apply | Garbage collection | Flushes, compactions | Scheduler, monitor | Raft | Log | Other |
|---|---|---|---|---|---|---|---|---|---|
| 23 | 14 | 13 | 11 | 10 | 10 | 8 | 6 | 6 | 2 |

In two other runs, 26 and 68% of the samples were the kernel initializing fresh pages, mostly for the page cache. We infer that the
virtual machine had returned them to its host. The table excludes such samples.

## Each change alone

Whole runs on the shared machine differed by more than any change. A temporary build therefore switched one change at a time inside a running
cluster, every 0.6 to 0.75 s, at 18,000 messages/s on 27 connections, which left some of its 6 cores idle. Each figure is the median (quartiles) of 18 to 45
ratios of server CPU without the change to CPU with it. The same method at 40,000/s filled the cores, which enlarges batches by itself; only the first row then clearly gained.

| Change | Ratio in each experiment | Kept |
|---|---|---|
| Followers apply after 256 KiB or 4 ticks | 1.25 (1.12-1.33) | Yes |
| Raw system calls on sockets (`internal/rawsocket`) | 1.12 (1.01-1.19); 1.06 (0.98-1.14) | Yes |
| An append supersedes an unsent empty one | 1.00 (0.91-1.14); 1.06 (0.98-1.13) | Yes; it replaced code of the same size |
| Acknowledgements are written twice a period | 1.07 (0.95-1.17) | No: the p99 rose from 17.0 to 20.0 ms |
| Once a period; four times | About 1.1 and 1.0; 1.0 | No: p99 21.0-21.5; 18.1 ms |
| A timer wakes a peer's writer, instead of a signal and a sleep | 0.99 (0.92-1.09) | No |
| The existing delay of replies and log writes | 1.10 (1.00-1.22) | Yes; it costs 0.6 ms |

A follower's large sorted batch shortens the skip list searches, and saves a wake-up, a Pebble commit and a Raft step in each round. The cost is that a
new leader first applies up to 256 KiB for each shard. Membership changes are applied at once. Hiding the commit index from the follower's
Raft would have been shorter, but the safety of membership changes depends on that index.

Measured separately:

| Change | Result | Kept |
|---|---|---|
| Raft messages without reflection or a copy of the entries | 0.67-0.85 against 1.5-2.8 µs to encode and decode an append of 2 KB, three alternating runs. The copy was 14% of a node's allocated bytes | Yes |
| Rounding the collector's percentage up, so that a small heap gets its 256 MiB of headroom | Marking took 8.8 and 9.6 against 12.4 and 13.1 s\*, with a prototype that rounded down to 25. The three nodes of the workload below peak about 110 MB higher | Yes |
| Memtables of 160 MiB instead of 64 | Compactions 6.1 and 6.3 against 12.3 and 10.0 s, but insertions 25.2 and 24.7 against 18.4 and 17.0 s\* | No |
| Huge pages for heap and memtables | 74 against 77 µs per message, one run each. It needs `madvise` on the runtime's mappings | No |
| Dropping the log from the page cache | No visible change, and a recycled segment would need reads for partial pages | No |

\* Profiles of one node at 60,000 messages/s for 70 s, with both changes or neither. The second run without them stalled and served 12% fewer messages.

Our first guess, Pebble's write amplification, was wrong. In a store scaled down 16 times, after the equivalent of 32 million records, compactions had written 96 B for each
record of 470 B. A base level of 128 MiB or 2 GiB gave 117 and 144 B, and a level multiplier of 5 gave 101 B. A level 0 threshold of 24 gave 71 B, but 8.1 tables for a read instead of 5.4.
One key for each group and batch was not built: a leader's batch has about 15 messages over 6,000 groups.

After saturation the benchmark reports up to 9 KB written per message instead of 3.3. That is at least partly the kernel's accounting:
overwriting a file in synced steps of 60 KB counted 10 times the bytes, at about the same CPU time, if it had first been written in steps of 1.5 MB.

## Together

`go run ./throughput -rates 40000,0,40000 -duration 10s -warmup 2s` on an idle machine of 32 cores, three alternating runs:

| | 77adfb0 | a21f654 | NATS |
|---|---|---|---|
| Cores at 40,000/s | 4.57; 3.53; 4.30 | 3.04; 2.80; 3.03 | 7.12; 7.07; 7.01 |
| p99 there, ms | 19.7; 17.6; 20.9 | 17.1; 16.4; 18.3 | 117; 78; 75 |
| Thousand messages/s, closed loop | 194; 219; 187 | 272; 263; 252 | 111; 95; 119 |
| Cores at 40,000/s, 2 s after the closed loop | 4.50; 4.53; 4.85 | 3.97; 2.93; 3.41 | 7.29; 7.33; 7.47 |
| p99 there, ms | 17.4; 17.8; 21.7 | 18.8; 17.0; 16.5 | 95; 207; 176 |

The last phase misses the goal in one run, at 54%. The likely cause is compaction of what the closed loop wrote: it took 17% of a profile of such a
phase on the shared machine, against 6% without one. a21f654 also has unrelated changes to the gateway.

With the traffic mix of `peak.toml`, cut to 2,000 users in groups of up to 60, 2,000 messages/s and 100 commits/s, three nodes on the shared machine used 2.43, 2.68, 2.48 and
2.42 cores against 2.81, 2.73, 2.65 and 2.53 without the kept changes, alternating. The acknowledgement p99 was 557, 32, 28 and 25 ms against 70, 31, 38 and 125; we did not
establish the cause of the outliers.

## Release 0.3.0: fewer shards

A data node also pays for each gateway and shard: a gateway reads each shard's stream every 10 ms. The large runs had six group shards for
each node. `benchmarks/delivery` with `delivery/data-nodes.toml` and `-cores 3` is one triple of the peak's nine nodes, with a third of the messages and all
27 gateways. Its caches are warm and it has no commits. An idle machine of 32 cores without AVX-512 IFMA; the first two rows alternated, with three seeds:

| Messages/s | Group shards | Gateways | Cores of the 3 data nodes | Cores of the gateways | Acknowledgement p50; p99, ms |
|---|---|---|---|---|---|
| 13,333 | 18 | 27 | 4.26; 3.92; 3.89 | 9.72; 9.39; 9.00 | 7.7-10.2; 24-41 |
| 13,333 | 6 | 27 | 3.48; 3.53; 3.32 | 8.22; 8.42; 7.82 | 7.6-8.2; 23-27 |
| 13,333 | 3 | 27 | 3.93 | 8.28 | 6.3; 26 |
| 13,333 | 6 | 12 | 3.17 | 5.10 | 5.1; 12 |
| 6,667 | 6 | 27 | 2.60 | 6.06 | 8.5; 14 |
| 20,000 | 6 | 27 | 4.36 | 9.47 | 8.2; 32 |
| 26,667 | 6 | 27 | 4.44 | 10.18 | 8.5; 35 |
| 40,000, overloaded | 6 | 27 | 4.64 | 11.67 | 705; 9,437 |

A line through the rows with 6 shards and 27 gateways is 0.7 cores for each node and 95 µs for each message. We did not establish what limited the last row.
Stream reads count towards the request rate that selects the [pacing](replication-batching.md#one-period-for-the-whole-node) period, so the row with 3 shards
probably had shorter rounds. With 12 gateways each was busier and delayed its pushes longer: the delivery p99 rose from 40 to 135 ms.

We chose two shards for each node, the fewest that let a failed node's leaderships spread over both others. A shard then has three times the rate, so a replica keeps
twice as many events for gateways that are behind. Six nodes instead of nine would save about 1.6 cores (calculated), but their links would [bound a revocation](replacement-cost.md#the-links).

On separate machines, with a third of the peak, 9 gateways and 18 group shards, one data node's process used 2.1 cores, and its machine 2.9. Its profile has no large part:

| Peer connections | Pebble's flushes, compactions | Scheduler | Apply: groups | Apply: accounts | Memtable | Commits on the leader | Collector | Raft, log | Sends on the leader | Streams |
|---|---|---|---|---|---|---|---|---|---|---|
| 12% | 12% | 10% | 10% | 6% | 4% | 9% | 7% | 7% | 3% | 4% |

Point reads are 9% of it, nearly all for commits and accounts. Sends read the store only for a duplicate check that the cached fingerprints do not cover, which is 1.2%.

## Release 0.3.0: other changes

Each followed a profile. Their separate gains were not kept, except as quoted. [replacement-cost.md](replacement-cost.md) measures those that concern commits.

| Change | What the profile or trace had shown |
|---|---|
| Idle groups stay [encoded in the cache](server-memory.md) | A leader read three rows for most messages to quiet groups |
| A stream's topics are an open hash table | A leader looks up every event for every gateway |
| The scans of one snapshot share an iterator | Opening tables was half of the time in which a new leader fills its cache |
| Log segments are recycled once every replica has their entries | A new node appended to fresh files for its first 640 MB. Each sync then also wrote metadata, and took twice as long on a busy disk |
