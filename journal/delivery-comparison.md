# Whole delivery against NATS JetStream

## Problem

`benchmarks/throughput` has no receivers, although deliveries outnumber messages about twenty to one. The goal was twice
NATS's deliveries for each server core, at no worse p99. Release 0.2.0 had 0.9 to 1.4.
**0.3.0 has about 1.9 under load and 0.8 on a nearly idle cluster, so it is still missed.**

## The form of fan-out

[The benchmark's doc comment](../benchmarks/delivery/main.go) says what each form guarantees. One run each at 1,200 messages/s to 9,749 devices,
with servers and generator on 6 cores of a loaded machine:

| NATS 2.15.3 | Server cores | Delivery p99 |
|---|---|---|
| Republishing, 1 stream (used below) | 2.20 | 319 ms |
| Republishing, 3 streams | 2.74 | 193 ms |
| A consumer for each device, 1 stream | 2.56 | 12 s: it did not keep up |

Only consumers let a device resume as Korvel does. We compare with the cheapest form, which also has no authentication, authorization or
duplicate detection, and keeps the default pings. Subscribing to the stream's own subjects would deliver a message before it is stored, so it was not run.

## Release 0.2.0

`go run ./delivery -system SYSTEM -rate RATE -seed SEED -cores CORES delivery/comparison.toml` at a13acf8, with seeds 101 to 103 and the
systems alternating. About 9,500 devices had 1.4 million subscriptions. The three rates ran side by side on separate cores of an otherwise idle
32-core AMD EPYC, and shared its disk. Each server had 2 cores at the lowest rate and 3 otherwise. Every delivery was verified.

| Messages/s; deliveries/s to a device | | Korvel | NATS |
|---|---|---|---|
| 170; 0.32 | Server cores | 0.80; 0.80; 0.78 | 0.68; 0.70; 0.70 |
| | Deliveries for each core, relative | 0.85; 0.88; 0.90 | 1 |
| | Delivery p50, ms | 7.0; 7.6; 5.4 | 5.3; 5.8; 4.7 |
| | Delivery p99, ms | 40; 38; 35 | 70; 46; 55 |
| | Acknowledgement p99, ms | 9; 11; 9 | 23; 22; 19 |
| 1,200; 2.2 | Server cores | 2.62; 2.57; 2.60 | 3.01; 2.83; 2.94 |
| | Deliveries for each core, relative | 1.15; 1.10; 1.13 | 1 |
| | Delivery p50, ms | 90; 92; 109 | 11; 8; 8 |
| | Delivery p99, ms | 270; 172; 319 | 156; 84; 74 |
| | Acknowledgement p99, ms | 184; 82; 193 | 152; 82; 68 |
| 3,600; 6.6 | Server cores | 3.34; 3.23; 3.05 | 5.06; 4.86; 4.88 |
| | Deliveries for each core, relative | 1.51; 1.50; 1.60 | 1 |
| | Delivery p50, ms | 152; 152; 152 | 18; 13; 13 |
| | Delivery p99, ms | 213; 221; 225 | 213; 147; 156 |
| | Acknowledgement p99, ms | 94; 96; 96 | 233; 156; 147 |

At a87eefa we ran each pair on its own 8-core virtual machine, with 2 cores for each server and seeds 201 to 203:

| Messages/s | Deliveries for each core, relative to NATS | Delivery p99, ms | That of NATS |
|---|---|---|---|
| 170 | 0.92; 0.95; 0.92 | 42; 26; 44 | 76; 38; 80 |
| 1,200 | 1.02; 1.02; 1.05 | 336; 336; 311 | 295; 217; 401 |
| 3,600, near the limit of both | 1.36; 1.38; 1.33 | 557; 1,114; 721 | 1,540; 2,294; 2,490 |

On such a machine the gateway's own benchmark took 34.9 to 36.8 µs for a delivery and 1.58 to 1.67 ms for a connect, in three runs.

### Why

We had expected the lead in storing messages to carry over. But an unbatched delivery is one TLS record and one system call in both systems, and
Korvel leads only where it delays pushes, which its median shows. At these rates a Raft round also carries few messages. In a profile at 1,200/s without
push delay, writes to devices were 25% of a node, peer connections 18%, the scheduler 12%, apply 11% and the log 9%.

| Tried at 1,200/s, one run on the loaded machine | Server cores | Acknowledgement p50 |
|---|---|---|
| No change | 1.56 | 16 ms |
| A pacing period of 6 ms from 1,000 requests/s instead of 8,000 (not kept) | 1.28 | 37 ms |

A limit of 20,000 open files kept the comparison
at about a thirtieth of the peak's connections, so costs for each round weigh more than they would at the peak.

## Pacing small nodes

A profile at 170 messages/s had writes to devices at 12%, the Go scheduler at 14%, its monitor thread at 14%, and the log at 12%: the cost was
wake-ups, not deliveries. The thresholds of [pacing](replication-batching.md#one-period-for-the-whole-node) were absolute, so a node of 2 cores was 40% busy
with Raft rounds of one message before it batched. Server cores in one run of each, four at a time on an idle machine, with the period forced:

| Period; longest push delay; group shards | 170/s | 1,200/s | 3,600/s | Acknowledgement p50 at 1,200/s |
|---|---|---|---|---|
| NATS | 0.71 | 2.72 | 4.02 | 5.5 ms |
| The old thresholds; 150 ms; the default | 0.75 | 2.32 | 2.31 | 2.8 ms |
| The old thresholds; 20 ms; the default | 0.75 | 2.37 | 2.68 | 2.8 ms |
| The old thresholds; 20 ms; 1 | 0.69 | 1.95 | 2.43 | 2.7 ms |
| 6 ms; 20 ms; the default | 0.56 | 1.44 | 2.44 | 9.7 ms |
| 12 ms; 150 ms; the default | 0.52 | 1.21 | 1.94 | 14.6 ms |
| 12 ms; 20 ms; the default | 0.51 | 1.29 | 2.26 | 15.1 ms |
| 12 ms; 20 ms; 1 | 0.43 | 1.02 | 1.83 | 15.1 ms |

So we had been wrong that Korvel leads only by delaying pushes: at 1,200/s that delay saves 2 to 6%, and a period of 6 ms saves 39%.
A period of 12 ms at every load would pass twice NATS from 1,200/s. We did not take it: each sequential call of an idle cluster would wait 10 ms more
to save cores that nobody needs. Instead the thresholds are now for each core. Nodes of 8 cores or more are unchanged.

The acknowledgement p99 of those runs was 90 to 600 ms for both systems from 1,200/s. The generator now collects less often, and has 4 cores at 3,600/s. We did not
separate that from the pacing, which also shortened Korvel's tail by syncing the shared disk less often, as we infer.

## Result

Seeds 301 to 303, 17 s measured, 2 cores for each server, on an idle machine of 32 cores without AVX-512 IFMA. The systems of one rate ran side by side and shared
the disk; 0.2.0 alternated with them. "Tuned" is `-push-delay 20ms -shards 1`, since NATS also has its best count of streams. Every delivery was verified.

| Messages/s | | NATS | 0.2.0 | 0.3.0 | Tuned |
|---|---|---|---|---|---|
| 170 | Cores | 0.72; 0.65; 0.58 | 0.80; 0.76; 0.74 | 0.77; 0.79; 0.78 | |
| | Delivery p99, ms | 37; 42; 61 | 22; 32; 50 | 26; 38; 38 | |
| 1,200 | Cores | 2.75; 2.56; 2.59 | 2.44; 2.28; 2.23 | 1.44; 1.31; 1.30 | 1.48; 1.39; 1.35 |
| | Delivery p50, ms | 10; 6; 6 | 135; 131; 125 | 139; 139; 131 | 24; 24; 21 |
| | Delivery p99, ms | 121; 55; 70 | 221; 193; 164 | 176; 180; 176 | 58; 57; 56 |
| | Acknowledgement p50, ms | 5.9; 3.8; 4.1 | 2.4; 2.3; 2.1 | 9.2; 8.7; 8.7 | 5.5; 5.4; 5.1 |
| | Acknowledgement p99, ms | 115; 44; 56 | 113; 129; 14 | 25; 27; 22 | 32; 33; 30 |
| 3,600 | Cores | 4.21; 4.10; 3.94 | | 2.26; 2.05; 2.10 | 2.20; 2.01; 2.04 |
| | Delivery p50, ms | 27; 24; 19 | | 156; 156; 156 | 32; 32; 31 |
| | Delivery p99, ms | 303; 213; 209 | | 180; 180; 180 | 65; 60; 55 |
| | Acknowledgement p99, ms | 385; 279; 217 | | 26; 26; 24 | 36; 32; 28 |

At 3,600/s the generator used 2.3 to 2.7 of its 4 cores for NATS, and 1.4 to 2.0 for Korvel, so it may be part of NATS's tail.

On a machine with a load average over 100, two runs failed instead. Starved clients took their nodes for silent and dialled others, handshakes became a quarter of the
nodes' CPU, and the generator ran out of files with two sockets for each device.

## Failover

With 16,000 devices of `million.toml` on six nodes, we stopped the processes of one zone. Its 5,477 devices were served again after 6.8 s at the median,
18.7 s at p99 and 20.7 s at most, in one run. That matched the transport's longest ping delay of 20 s, and predates c647854, which shortened it for active devices.
An earlier run, with 12,800 devices in each generator, ran out of files after the fault. Organizations were therefore reduced to about 8,000 devices.

## Many connections

For 0.3.0 we ran parts of `million.toml` on one idle machine of 32 cores: 3 data nodes with 6 group shards, a generator for each organization, and `GOMAXPROCS=4` for each process.
A limit of 20,000 files for a process set the number of gateways. [Capacity](sizing.md#measured) has the steady state of 96,000 connections.

| Connections; gateways | Result |
|---|---|
| 255,000; 18, one run | Its set-up and traffic did not end within our 190 s. No figure |
| 96,000; 9, three runs | They connected in 13 s, with 64 at a time in each generator. After a zone's processes were stopped, **only 58 and 53% of its 32,000 devices resumed** within the minute that we waited, at a median of 3.9 and 3.8 s. One run lost a generator's file |
| 16,000; 6, one run on a loaded machine | All 5,288 resumed, at a median of 10 s and within 41 s |

In the failed runs the machine was full, with 29 cores in the generators and 1.2 to 1.4 in the gateways. A smaller run's generator spent a third of its CPU on client handshakes and a quarter on
garbage collection. We infer that thousands of clients in one process delay each other's handshakes beyond the SDK's timeout, and then repeat them, without end.
A real device has its own processor, but an application with thousands of clients in a process would have this fault. It was not traced or fixed.
The failed runs were cut off, so their deliveries were not verified. The [peak run](peak.md#the-run) has the only usable time for moving a zone's devices.

## A shorter push delay

The goal became a median delivery of 40 ms under load. At 1,200 messages/s, the builds of a column ran side by side on a machine with a load average of 50 to 250. Every delivery was verified.
A fifth column was discarded: the host stalled, and Korvel's medians were 0.4 to 1.1 s.

| Server cores; delivery p50, ms | Seed 401 | 411 | 412 | 423 |
|---|---|---|---|---|
| 150 ms | 1.28; 143 | 1.24; 135 | 1.23; 152 | |
| 20 ms. **Kept** | | 1.26; 29 | 1.28; 36 | 1.29; 29 |
| 20 ms spent between two reads of a stream, with the write 5 ms after the read | 1.48; 27 | 1.37; 28 | 1.36; 32 | 1.43; 24 |
| NATS | 1.56; 45 | 1.13; 557 | 1.48; 62 | |

I expected the third row to win, because it halves the reads, of which there is one for each gateway and shard. It lost 6 to 11%, probably because a wait that starts at a connection's first push
collects twice as many further pushes as a fixed grid. With 27 gateways it made no difference, since none was busy enough to batch. A cluster of the peak's size was not run.

**The goals against NATS are missed.** A profile has no large part left: device writes 20%, peer connections 19%, the log and its marks 12%, apply 8%, streams 8%, the scheduler 8%.

| Not built | Why |
|---|---|
| A period of 12 ms at more loads | It is the only measured way to 2.5, and adds 11 ms to each acknowledgement. The peak's 27 ms and this delay already use up the 40 |
| A timer slack for Go's monitor thread, 11% of a data node | A process must guess that thread's ID, and needs `CAP_SYS_NICE` to set it |
| An index from topics to streams | The scan takes 10 µs an event with 21 streams, or about 0.5 of the peak's 53 cores (calculated). After a failover the new leader would insert every gateway's topics under the lock of its applier |
| Additions only for a user's homes | They are about 1% of the peak's events. Each group shard would need every gateway's users, so loading one user would take a call to each shard |
