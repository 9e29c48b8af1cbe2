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

Not tried: submitting the writes of many sockets in one io_uring call, and one sweep instead of timers.

## Decision

Both transports stay, on one port, selected by ALPN. WebSocket takes half the memory and about 20% less CPU, so a
large fleet should set `transport.Config.UseWebSocket`. gRPC is the SDK's default because it is the published API.

11% is not worth 180 ms on every message, so `service.max_push_delay` defaults to 20 ms, and the delay applies only
as the node's write rate rises. That value is not measured here. It is meant for connections that carry many
sessions or a hot group, where λT is large.
