# One stream for the device API

## Problem

A refresh sends 3,000 commits to many shards over a link with a 50 ms round trip. Each must be
answered on its own, so that one unavailable shard delays no other, and a retry must overtake the
commits that are still queued.

## Options

Only the last was built; the others were rejected by reasoning, not measurement.

| Option | Assessment |
|---|---|
| A unary call for each request | An HTTP/2 stream and a server goroutine per request, and no control over the order of queued calls. |
| A batch call for each request type | The slowest shard delays the whole reply, and every type needs two forms. |
| One bidirectional stream of frames, each with any number of independent requests | Batching, priority and push share one mechanism. Sessions let many devices share a connection. It costs our own request IDs, error type and liveness check. |

## Consequences

- A client frame is cut at 16 KiB, because a node handles nothing of a partial frame.
- Liveness counts received bytes, not frames: a 411 KB commit takes 0.4 s at 8 Mbit/s.
- A connection is abandoned only when its node serves nothing. Leaving after any `UNAVAILABLE` would
  make every device reconnect whenever one shard lacks a quorum.
- A refusal of the session after an unanswered transmission is reported as `OUTCOME_UNKNOWN`.

## A wrong definition of "serves nothing"

The latency plot of `faults.toml` showed that devices stayed on a partitioned node until it healed.
That node still answered subscriptions and shed requests as `OVERLOADED`, and both counted as
service. With a 14 s partition under 2,000 messages/s (one run each), the p99 stayed above 3 s for
the whole partition and peaked at 17.8 s. Counting only a shard's answers, it is back under 600 ms
after 6 s and peaks at 8.7 s. The rest is the lease, the wait for its renewal and the 2 s timeout.
