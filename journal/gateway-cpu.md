# A gateway's CPU for a delivery and a connect

## Problem

At the peak, gateways took 44 of 72 server cores, and writing frames was 43% of that. A device gets under three records a second, so
each write finds its connection out of the cache: it follows about 25 pointers, from the outbox through the WebSocket library and
`crypto/tls` to the poller. A connect took 1.04 to 1.27 ms against a goal of 0.9.

## Each change alone

The measurements that led to these changes were not kept, so we repeated them from the commits. `BenchmarkDelivery/websocket` with `-cpu 4`,
on a loaded machine with AVX-512. The four builds of a table ran side by side, three times; compare within a column. Each row adds to the one above.
Two runs stalled, and the benchmark's model then panicked, which is now fixed.

| Build | µs per delivery | Its own gain |
|---|---|---|
| Before a3f1629 | 34.0; 30.5; 26.7 | |
| `sendto` and `recvfrom` without an allocation (a3f1629) | 34.6; none; 30.8 | None is visible |
| Prefetching the write paths of 16 connections at once, and one goroutine for the recipients of an undelayed message (6f30121) | 28.6; none; 24.1 | 17 and 22% |
| [Heartbeats](heartbeats.md) (b2a0cdd) | 27.9; 24.5; 23.8 | None expected: these clients never pinged |

| Build | µs per connect | Its own gain |
|---|---|---|
| Reused stream events (698b5b9) | 1,378; 1,284; 1,601 | Not measured again. Their allocations were 7% of a node in a cluster of twelve |
| Prefetching a reconnecting user's groups (d57a071) | 1,291; 1,310; 1,404 | Within the noise at 150 groups |
| The vectorized Ed25519 for authentication (e9f61e1) | 1,264; 1,165; 1,278 | 2 to 11% |
| Growing the stacks of a handshake and an authentication once (d520275) | 1,201; 1,158; 1,293 | Within the noise |

## Together

Three alternating runs on an idle machine without AVX-512 IFMA, with other benchmarks on its other cores:

| | 0.2.0 | 0.3.0 |
|---|---|---|
| µs per delivery | 24.3; 21.4; 21.5 | 21.9; 18.7; 20.0 |
| µs per connect, 150 groups | 1,739; 1,373; 1,279 | 1,000; 981; 1,050 |
| µs per connect, 3,000 groups | 1,835; 1,725; 1,680 | 2,120; 1,490; 1,425 |
| KB per device | 19.8; 19.8; 19.9 | 19.0; 18.9; 18.9 |

A delivery gained 7 to 13%, about half of what the loaded machine showed. We infer that its other work made more of the pointers miss.

## What remains

**Both goals are missed.** In a profile of connects, the TLS handshake is 54%: the hybrid key exchange 25% and the certificate's signature 9%.
The HTTP upgrade is 10% and authentication 6%. Dropping ML-KEM would save 12%, which is not worth the protection. TLS resumption had gained 10%.

With 3,000 groups, 29% is two passes over the user's groups, one to ask for their records and one to compare the summary. Both wait for memory.
A digest for each user would avoid the second, but each record would then update all its members, online or not. It was not built.

## A lost push

Reading the index for the cause of another stall showed a hole. A subscription whose user was a member in the index was answered from it. If the stream
lagged behind a removal and a new addition of that user, and a leader's restart then lost only the addition, nothing subscribed again.
A cursor beyond the index's head now goes to the leader (`TestRejoinSurvivesTheLossOfItsEventBehindALaggingStream`).
