# A node's memory

## Problem

With `headline.toml`, three nodes peaked at 7.2 to 8.4 GB in release 0.2.0, against 3.2 to 4.0 GB in 0.1.0. Most of a node's live heap was
caches of bytes: a gateway's records, the streams' events, and without cgo Pebble's blocks too. Go's collector let the heap grow to twice that,
and a revocation postponed the next collection by up to 512 MiB more.

## Changes

The separate measurements were not kept. The last column is calculated.

| Change | Reason | Saving for each node |
|---|---|---|
| The heap grows by four times the bytes that a collection scans, at least 256 MiB and at most its live size | A collection costs nothing for bytes without pointers, so they need no headroom | Up to the size of the byte caches |
| A revocation reserves 256 KiB for each group instead of 512, and 256 MiB in all | A refresh no longer needs a delegated proposal | Up to 256 MiB |
| A replica drops the bodies of events that are over 3 s old | No gateway is sent them | Up to 4 MiB for each quiet shard |
| The row cache is a ring of bytes with an index of one cache line for each key | Its maps took 91 MB, which the collector scanned | 2.3 MiB for each replica remain |
| Idle groups stay encoded in the group cache | A decoded group took 650 bytes with pointers | Three quarters of that |

Two changes cost memory. The group cache's default grows with the cores, because a leader that lacks its groups [recovers slowly](recovery.md). A busy shard keeps up to 8 MiB of
event bodies instead of 4, for clusters with [fewer shards](server-cpu.md#release-030-fewer-shards).

## Result

On separate machines, data nodes with a block cache of 3 GiB in the Go heap had 5.0 to 5.8 GB resident. One's live heap was 3.9 GB, of which Pebble held 3.3, so the
old rule would have allowed 7.8 GB of heap (calculated).

With a shortened `headline.toml` and a derived population, three nodes take [4.3 GB](../docs/performance.md#revocation); one earlier run on a noisy host took 5.5.
The full workload was not measured again, so these figures do not compare exactly with those above. They still exceed release 0.1.0's.
A node's limits allow it: 512 MiB of blocks, 512 MiB of gateway records, 128 MiB of trees, and at least 256 MiB each for growth and for a revocation.
We left those defaults, and [memory-cap.md](memory-cap.md) has settings for 1 GiB.
