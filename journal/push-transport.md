# Push over gRPC against WebSocket, and the delay spent on batching

## Problem

The goals are 15 µs of server CPU per delivery with a p99 under 250 ms, and 32 KB per connected device. At the
traffic of `workloads/peak.toml` a device gets 2.8 records a second, so almost every record is a write of its own.

## Method

`go test ./internal/gateway -run '^$' -bench Delivery -benchtime 1x -cpu 4 -push-delay D`. One gateway of 16, with
10,000 TLS connections from another process over loopback, 150 subscriptions each, 400 B records, Zipf 0.7. It
fails unless the devices receive as many records as were due. The figures include the leader's index and publisher,
and exclude Raft and storage. Memory is live heap plus stacks, without the collector's headroom or kernel buffers.
Three alternating runs on an otherwise idle 32-core AMD EPYC machine. The first run of each version, and the second
of the older one, lost CPU time to other tenants.

| Version | Delay | µs per delivery, gRPC | WebSocket | p50 / p99 ms (WebSocket, median) |
|---|---|---|---|---|
| 460ca9b | none | 44.9, 45.8, 37.9 | 40.3, 35.1, 29.5 | 1.0 / 3.2 |
| 460ca9b | at most one write per 180 ms | 45.4, 43.9, 39.9 | 35.5, 35.7, 31.1 | 1.9 / 177 |
| 51d6dbf | none | 43.6, 38.5, 35.4 | 35.7, 27.8, 30.2 | 0.8 / 2.7 |
| 51d6dbf | hold each push up to 180 ms | 39.1, 30.6, 33.9 | 31.6, 25.4, 26.7 | 181 / 183 |

| KB per device | gRPC | WebSocket |
|---|---|---|
| 460ca9b | 60.9 | 35.4 |
| 51d6dbf | 53.7 | 28.1 |

## Memory

Two changes made the difference, each by the profile of the WebSocket case:

- Reading each frame in a new goroutine: 3.9 KB. Signature verification and routing grew the reader's stack to
  8 KB, and the runtime never shrank it. The TLS handshake has its own goroutine for the same reason.
- Bit masks in the leader's topic index instead of string keys and slices: the other 3.4 KB.

Of the remaining 28 KB, subscriptions are about 10, crypto/tls 8 and the stack 4.5. grpc-go adds four goroutines
for each connection, which no option removes, so gRPC cannot meet the goal.

## CPU: a miss

In the profile without delay, the `write` system call is half of the time, about 16 µs. On loopback it includes the
receiver's TCP input. That is the floor for one write per record, and it is already above the goal. TLS, WebSocket
framing, fan-out and scheduling take about 10% each.

Only fewer writes could close the gap, and the traffic does not allow it:

- I first limited the rate of writes and sent to a quiet connection at once. It gained nothing. With arrivals at rate
  λ and an interval T, a write carries λT + e^(-λT) records, which is 1.1 here.
- Holding every push gives at most 1 + λT = 1.5 records per write. I expected a third less CPU and measured 11%: a
  timer for each connection wakes threads one at a time, where fan-out wakes them in bursts.

### The floor

A program that only writes 460 B to random ones of 10,000 loopback sockets, 28,000 times a second, with no TLS. Sender
and receiver have two cores each of a shared host. Microseconds per write, two runs:

| Writer | 1 ms ticks | 10 ms ticks |
|---|---|---|
| A goroutine for each write | 16.8, 17.4 | 14.5, 16.9 |
| One loop over `net.Conn` | 19.4, 19.5 | 17.3, 17.0 |
| Raw `sendto`, bypassing the scheduler | 15.5, 15.9 | 14.5, 13.7 |
| One io_uring call for each tick | 19.0, 20.4 | 12.6, 12.3 |

Removing the system call entry leaves most of the cost. At 1.5 records a write the floor is 8 to 11 µs a delivery, before
TLS, framing, fan-out and the publisher, which are the other half of the profile.

### Redesigns

WebSocket, 180 ms, three runs on the idle machine, alternating with the first row:

| Design | µs per delivery | Kept |
|---|---|---|
| A timer for each connection | 22.1, 26.0, 24.1 | No |
| One flusher in 10 ms ticks | 21.3, 25.2, 24.0 | Yes |
| The flusher with raw `sendto` | 21.1, 23.6, 22.9 | No: 5% for `unsafe` code |
| The flusher with io_uring | 19.4, 20.2, 17.9 | No: still above the goal, and the prototype ignored partial writes and errors |

I had blamed the timers, but the flusher by itself gains at most 4%. A write that blocks delays the rest of its tick by
10 ms; they then get goroutines of their own, so no transport needs non-blocking writes.

Pooling the frame buffers mattered more. With 64 devices on each connection (`-devices 26700 -gateways 12
-devices-per-connection 64`, shared host, alternating), a delivery went from 13.0, 11.8, 12.6 µs to 8.3, 7.5, 8.1 µs.
With one device, on a heavily loaded host, timers took 33.9, 30.7, 35.2 µs, the flusher with pools 28.2, 30.9, 32.9 µs,
and the same with no delay 39.4, 38.3, 38.7 µs.

## Decision

Both transports stay, on one port, selected by ALPN. WebSocket is the SDK's default: it meets the memory goal, and
takes 24 µs where gRPC takes 30. `transport.Config.UseGRPC` is for proxies that pass only gRPC.

`service.max_push_delay` defaults to 180 ms, and applies only as a node's push rate rises. Commits wait one tick at most.

## Batching by each connection's rate

The delay above also held the pushes of a device with one record in several seconds, which saves almost no write. It now applies only to a
connection whose mean interval is under 700 ms, and is 150 ms so that the p99 stays under 200 ms. Under 1% of the pushes of a connection with
one record a second are then held (`batching_test.go`). A threshold of 500 ms left most devices of the benchmark unbatched: their rates are
uneven, and the p50 was 34 ms.

Three alternating runs with the method above, over WebSocket, on an overloaded host. The second row includes the streams and the record
cache of [push-streams.md](push-streams.md).

| | µs per delivery | p99 ms | KB per device |
|---|---|---|---|
| 169307f | 24.4, 29.4, 26.4 | 195, 188, 187 | 29.6 |
| Now | 29.9, 29.7, 28.9 | 177, 166, 163 | 20.0, and 11.3 for each followed user |

So a delivery costs about a tenth more. At 0.9 records a second on one core it took 40.9 against 34.2 µs, for a p50 of 11 against 176 ms (one
run each). In the profile the `write` call is 45%, TLS 14%, reading the stream and routing 12%, and the queue 7%. The floor is therefore about
18 µs, or 18 cores for a million deliveries a second.

An idle connection has one goroutine. A poller of our own would save its 4 KB stack, and was not built.
