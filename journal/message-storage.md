# Message bodies on disk, and the cost of a send

## Problem

The goal is twice the throughput of NATS JetStream: about 200,000 durable messages a second on three
nodes of 4 cores. That is 60 µs of CPU for a message, or 20 µs on each replica. Keys of (group,
sequence) over 100,000 groups are random writes to an LSM tree, so every compaction rewrites them.

## Layouts

`benchmarks/storage` builds four layouts without replication. It appends 5 million records of 470 B,
Zipf 0.8 over 100,000 groups, and then fetches and checks up to 50 records of 5,000 groups. CPU time
includes flushes and compactions. Median and range of three runs on an idle 32-core AMD EPYC, with
the four layouts running side by side and all files in the page cache:

| `-layout` | Bodies | Append, µs | Write amplification | Fetch, µs |
|---|---|---|---|---|
| `inline` | In Pebble's tables | 9.7 (8.7-9.8) | 3.9 (3.4-4.0) | 69 (54-86) |
| `separated` | In Pebble's blob files | 5.8 (5.7-6.0) | 1.17 | 202 (189-230) |
| `segments` | In an append-only file, with a key for each record | 4.2 (4.0-4.3) | 1.11 | 120 (109-123) |
| `batched-index` | The same, with a key for each group and 64 MiB | 1.9 (1.9-2.0) | 1.04 | 149 (141-155) |

The guess was that bodies dominate. They do only in `inline`. After that the cost is the key: segments
alone save 1.7 µs, and writing fewer keys saves 2.2 more.

The product uses `separated`. `batched-index` is faster, by about a quarter of the 15 µs that a replica
spends on a message. But the prototype has no checksums, recovery, replica snapshots or deletion, all
of which Pebble provides atomically with the rest of a shard's state, and each would be new code on
the path of P7. The target of 40,000 messages a second gains half a core from it across three replicas.
It is the next step if message CPU becomes the limit. Its lead should grow with the stored data, since
a deeper tree rewrites each key more often; that was not measured.

## The whole path

`benchmarks/throughput`, closed loop, three nodes of 4 cores on the same machine, runs of 8-10 s:

| Change | Before | After | Runs |
|---|---|---|---|
| `GOGC=400`, since replaced by 256 MiB of heap headroom in the node | 170,000/s | 200,000/s | One each. The first also paid for the virtual machine's first use of its memory, so the gain is overstated |
| Reused request and event buffers (20 to 7 allocations in the request handler) | 207,000/s (188,000-222,000) | 227,000/s (214,000-231,000) | Three each, alternating. The two undisturbed pairs differ by 4% |
| 6 group shards instead of 16 | 210,000/s | 224,000/s | Two and one. Not adopted: the count is fixed at creation and limits growth |
| Memtables of 128 MiB instead of 32 MiB | 210,000/s | 211,000/s | Two and one. Not adopted |

At 210,000 a second, Pebble took 35% of a node's CPU (compaction 15%, flushes 11%, memtable 10%),
allocation and collection 17%, the group's request handler 9% and Apply 8%. The last two include their
allocations. `duplicate-messages.md` has the change to Apply.

NATS was run once with each stream count, to find its best: 1, 3, 6, 12, 24 and 48 streams gave 33,000,
74,000, 113,000, 106,000, 98,000 and 75,000 messages a second.
