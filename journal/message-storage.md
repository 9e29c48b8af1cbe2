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

## Long runs

18 million records (8.5 GB) with memtables and segments of 32 MiB, one run each on 4 cores of a busy machine:

| Layout | Append, µs | Write amplification | Fetch, µs |
|---|---|---|---|
| `separated`, `-reference-depth 100` (the earlier setting) | 9.5 | 1.65 | 378 |
| `separated`, depth 1,000 (kept) | 8.0 | 1.32 | 415 |
| The same with blocks of 4 KiB instead of 16 | 9.2 | 1.34 | 317 |
| `segments` | 6.5 | 1.20 | 187 |
| `batched-index` | 3.8 | 1.12 | 165 |

The short runs had hidden that Pebble copies the bodies once 100 blob files overlap. The lead of
`batched-index` did not grow as we had expected: it is still about 4 µs per replica, or 0.5 of the 4.0
cores at 40,000 messages/s. That would just reach half of NATS's cores in that benchmark. But with real
traffic (25,000 users on three nodes), all flushes and compactions together took 4.4% of a node's CPU.
So bodies stay in Pebble, and the segment layouts stay prototypes. `segments.md` later moved old
records out of Pebble, to shorten rebuilds.

Cheaper changes, in `benchmarks/throughput` at saturation on three one-core nodes, alternating runs of 14 s:

| Change | CPU per message, µs |
|---|---|
| None | 36.9, 35.0, 35.0 |
| A write buffer of 256 KiB for table and blob files (kept) | 33.1, 31.8, 34.2 |
| That, and memtables of 64 MiB with a cache of 512 MiB (kept) | 30.8, 27.9, 27.7 |
| The buffer, and blocks of 32 KiB (not kept: point reads copy twice as much) | 30.7, 29.9, 33.1 |

Larger memtables also postpone compactions, so a run this short overstates their gain.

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
