# Sizing a deployment for 2 million users

The target is 2 million users, 7 million devices, 300 million memberships, 40,000 messages/s and 2,000 commits/s. No run has had that size, so
[Capacity](../docs/capacity.md) rests on this calculation. Its inputs were measured on releases 0.1.0 to 0.3.0.

## Measured

[The figures of 0.3.0](secondary-figures.md#components) have the costs of a delivery, a connect and a data node. The figures for disks and
large stores are from [release 0.1.0](first-release-figures.md#stored-state), which had no segments: up to 1.5 KB for a membership and 560-840 B for a message
on each replica, unchanged latency with a store of 19.2 GB and 9 GB of memory, and 370 s to rebuild that store.

Devices at the production rate were measured with 12 of the 128 organizations of [`million.toml`](../benchmarks/delivery/main.go), on 3 data nodes and 9 gateways.
They shared an idle machine of 32 cores without AVX-512 IFMA. Ranges cover 11 s of each of three runs; latencies are from two. The runs were cut off after their fault, so they were not verified.

| | 96,000 connections, measured | A million, scaled linearly |
|---|---|---|
| Messages; deliveries; reconnects a second | 1,000; 35,000; 300 | 10,500; 365,000; 3,100 |
| Gateway cores | 3.7-4.1 | 38-43 |
| Gateway resident memory | 4.9-5.1 GB | 51-53 GB |
| Data node cores | 2.1-2.3, nearly all of it fixed | |
| Acknowledgement p99; delivery p99 | 9 ms; 36-39 ms | |
| A third of the devices move after a zone stops | **Did not finish:** [the generators used all cores](delivery-comparison.md#many-connections) | |

Linear scaling overstates the gateways, because each had only 11,000 connections for its fixed costs.

## Extrapolated

Assumptions: 45% of devices are connected, each by its own WebSocket, and none is in the background; reconnects grow with the devices to
10,000/s; organizations and groups keep their sizes; the daily mean is a quarter of the peak; a stored message takes 700 B
and a stored commit 2.6 KB, the mean of a refresh. Without revocations, the peak run took 19 cores in 9 data nodes and 31 in 30 gateways.

| Resource | Calculation | Result |
|---|---|---|
| Data node CPU | 19 cores + 15 further nodes × 0.7 + 40,000/s × 3 replicas × 7 µs for segments | 30 cores |
| Heartbeats | 2.83 million further connections × [0.045/s](heartbeats.md) × 22 µs | 3 cores |
| Gateway CPU | 31 cores + heartbeats + 9,000 further reconnects/s × 1 ms | 43 cores |
| **Busy cores** (goal 55) | | **73** |
| Gateway CPU at worst | 3.15 million connections at the linear rate above | 135 cores |
| Gateway memory | (3.15 million × 19 KB + 2 million × 3 homes × 11.2 KB) × 2 for garbage collection | 254 GB |
| Gateways | 3.15 million connections at the default limit of 100,000, with one of three zones lost and 15% spare | 57 |
| Disk for memberships | 300 million × 1.5 KB × 3 replicas | 1.4 TB |
| Archive for 30 days of messages | 10,000/s × 700 B | 18 TB |
| Archive for 30 days of commits | 500/s × 2.6 KB | 3.4 TB |
| Archive for the backup | Two snapshots of 0.5 TB, and up to as much log | 2 TB |
| Reconnecting one zone's devices | 1.05 million × 1 ms | 1,050 core-seconds |
| Rebuilding one of 24 full data nodes | 59 GB of memberships and ten minutes of records, at 52 MB/s | 19 minutes |

That suggests 57 gateway-only nodes of 4 cores and 16 GB, and 24 data nodes of 8 cores, 32 GB and 1 TB, in three zones.
The spare cores are for reconnects and for costs that the 73 omit: pushes to quiet devices are not batched, each record goes to more gateways, and a smaller
share of the groups is cached. Shard counts are fixed at creation, and every gateway reads every shard, so create about two group shards for each data node that you expect to have.

## Next bottlenecks

1. **Reconnecting a zone's devices.** `limits.max_handshakes_per_second` admits 250 for each core, so the 152 remaining cores need 28 s for a million devices.
   Their CPU would need 7 s. Moving a third of a million connections in 12 s needs 111 remaining cores at that default. Behind a single load balancer address devices
   miss their [home gateways](../docs/delivery.md#home-gateways), and cost twice as much.
2. **Reads from the archive.** After a restart or a change of leader, each segment of a returning device's backlog takes two requests, and a node makes at most 64 at a time.
   That is unmeasured on a remote store. A full data node also has 1.5 times the largest measured state.
3. **Small batches between many nodes.** Throughput [grows less than linearly](secondary-figures.md#components). Prefer few large data nodes and gateways.
4. **Commits in one group.** A group accepts one for each turnaround of a device, however many nodes there are.
   Devices therefore [share commits](../docs/performance.md#busy-groups).
