# Whole delivery against NATS JetStream

## Problem

`benchmarks/throughput` has no receivers, although deliveries outnumber messages about twenty to one. The goal was twice
NATS's deliveries for each server core, at no worse p99. **It is missed.**

## The form of fan-out

[The benchmark's page](../docs/delivery-benchmark.md) says what each form guarantees. One run each at 1,200 messages/s to 9,749 devices,
with servers and generator on 6 cores of a loaded machine:

| NATS 2.15.3 | Server cores | Delivery p99 |
|---|---|---|
| Republishing, 1 stream (used below) | 2.20 | 319 ms |
| Republishing, 3 streams | 2.74 | 193 ms |
| A consumer for each device, 1 stream | 2.56 | 12 s: it did not keep up |

Only consumers let a device resume as Korvel does. We compare with the cheapest form, which also has no authentication, authorization or
duplicate detection, and keeps the default pings. Subscribing to the stream's own subjects would deliver a message before it is stored, so it was not run.

## Result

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

## Why

We had expected the lead in storing messages to carry over. But an unbatched delivery is one TLS record and one system call in both systems, and
Korvel leads only where it delays pushes, which its median shows. At these rates a Raft round also carries few messages. In a profile at 1,200/s without
push delay, writes to devices were 25% of a node, peer connections 18%, the scheduler 12%, apply 11% and the log 9%.

| Tried at 1,200/s, one run on the loaded machine | Server cores | Acknowledgement p50 |
|---|---|---|
| No change | 1.56 | 16 ms |
| A pacing period of 6 ms from 1,000 requests/s instead of 8,000 (not kept) | 1.28 | 37 ms |

The cause of the acknowledgement p99 at 1,200/s, where the median is 2.6 ms, is not established. A limit of 20,000 open files kept the comparison
at about a thirtieth of the peak's connections, so costs for each round weigh more than they would at the peak.

## Failover

With 16,000 devices of `million.toml` on six nodes, we stopped the processes of one zone. Its 5,477 devices were served again after 6.8 s at the median,
18.7 s at p99 and 20.7 s at most, in one run. That matched the transport's longest ping delay of 20 s, and predates c647854, which shortened it for active devices.
An earlier run, with 12,800 devices in each generator, ran out of files after the fault. Organizations were therefore reduced to about 8,000 devices.
