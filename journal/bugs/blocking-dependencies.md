# Bug: a log collector, a provider or a name server could block a revocation

## The log

`slog` wrote to standard error on the caller's goroutine. With a full pipe, the leader's ledger sender blocked in a warning, and revocations waited
for good while `/readyz` was 200. With a closed pipe, SIGPIPE ended the node.

| Option | Verdict |
|---|---|
| `O_NONBLOCK` on descriptor 2 | The flag is shared with every process that has the pipe, tears lines, and does nothing for a file on a stalled disk |
| An asynchronous `slog.Handler` | Misses package `log` (Pebble in the ledger) and gRPC's logger |
| A bounded queue below all three (`internal/logqueue`) | Chosen. Its goroutine exists only while lines wait |

The final error of a failed node is written directly, so `main` exits after 1 s even if that write blocks. Two limits remain: SIGKILL loses the lines
that are queued at that instant, and the runtime's trace of a panic can still block, which peers see as a paused node.

## The provider

- `BrowserFlow` shared the nodes' download, with the key set and a timeout of 4 s. It now fetches only the discovery document, under the caller's context.
- A node gave up a download after 4 s and kept nothing, so a key set that takes 5 s never arrived. The download now runs in the background, with 15 s for each request.
  Callers still fall back to known keys after 4 s, and wait up to 12 s only if no known key serves them.
- The advertised algorithms restricted tokens, and go-oidc reports another algorithm as a malformed token, which started no download. Treating that error as
  a reason to download would still fail with a provider that advertises late. The list adds nothing to a fixed list of asymmetric algorithms, so it is gone.
- go-jose refuses a whole key for a bad `x5c`. The certificate members are removed before parsing, and a skipped key is named in the error.

## Outgoing connections

| Path | Finding | Change |
|---|---|---|
| Webhook, HTTP/2 | A timeout cancels the stream and keeps the connection: no wake in 90 s | Pings after 5 s of silence |
| Webhook, HTTP/1.1 | By reading: each of up to 64 silent idle connections costs one timeout of 5 s | A failure closes the idle connections |
| Provider | By reading: the default transport, with both faults | No idle connections |
| Trace collector | By reading: the HTTP/2 fault. A custom client would disable the `OTEL_*` certificate variables | A failure replaces the exporter |
| Peer and device dials by name | By reading: the lookup is cancelled with the dial, after 1 s for a peer, and the resolver asks its second name server after 5 s. `net.Dialer` gives a name's first address at least 2 s, or all the time without a deadline | `internal/tcpdial` |
| Established peer and device connections, `korvel admin` | They have liveness checks or a timeout for each attempt | None |

Longer dial timeouts would have slowed every failover. `tcpdial` instead lets a lookup outlive its dial, keeps the last result, and races the addresses.
Their order is random, because a paused process completes TCP handshakes and would win every ordered race.
