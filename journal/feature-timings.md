# The worst gap among the other features

The benchmarks in `internal/e2e` showed a `Sync` with nothing new taking 1.4 s in 3,000 groups, at 4% of one core. The first guesses were
the device's disk writes and the gateway's load shedding; both were wrong. The gateway's histogram had 3,369 of 5,999 fetches between 64
and 128 ms, and a goroutine dump had them waiting in `ReadBarrier`. The event loop dropped a replica that became ready during its own
iteration, so overlapping reads stalled the shard until the next tick.

| 3,000 groups, ms | Before | With that fix alone | 8ef45b2 | 9b0b3e6 |
|---|---|---|---|---|
| Sync with nothing new | 1,562 | 239 | 1,390 (1,488) | 101 (103) |
| Read 50,000 missed messages | 3,855 | 1,515 | 3,895 (4,122) | 606 (724) |
| Link | 1,832 | 1,631 | 2,046 (2,160) | 674 (1,123) |

The first two columns are one run each on a loaded machine. The last two are the median (worst) of three runs on an idle one; they were not
alternated, and other changes lie between the two commits.

Recovery took 1.1 s in 150 groups but only 2.1 s in 3,000. The fixed cost was not in recovery: the benchmark watches every
earlier device's revocation, and `WatchRevocation` waited 500 ms for a push about each one that was already done. It now
reads the status at once. A recovered device also downloaded each group's old join before it resynced. Skipping that, in
three alternating runs with cluster and device on two cores, changed 3,000 groups from 7.1, 7.5 and 5.8 s to 5.6, 5.6 and
6.0 s, and 150 groups from 438, 470 and 320 ms to 420, 348 and 245 ms.

The first recovery of each benchmark still took 1.5 s longer than the later ones. We suspected a lease, but the delay appeared only after the
`link` benchmark, which leaves three more devices to revoke. When several revocations are done together, the account keeps only the last in
its pushes, so `WatchRevocation` waited 500 ms for each of the other three. It now reads a status at once when a later revocation is done. In three alternating
runs with 150 groups, the first recovery went from 1,646, 1,679 and 1,697 ms to 226, 201 and 187 ms.

## Other sizes, and a link with latency

On loopback, 20, 700 and 9,000 groups and 7 and 1,300 members showed no gap: the times grew about linearly. Loopback hid the real one.
With `-round-trip 50ms`, windows that counted requests (64 in the background, 128 for a call) left the link idle. Background requests
are now weighed by their expected bytes, and calls with small replies run 1,024 at once.

| 1,700 groups, 50 ms, 50 Mbit/s; one run each, ms | Before | After |
|---|---|---|
| Sync with nothing new | 801 | 187 |
| Reconnect and read 5,000 messages | 1,673 | 679 |
| Reconnect and read 50,000 messages, bound by the link's rate | 5,303 | 5,321 |
| Create a group of 1,300, claims included | 942 | 594 |
| Link, unchanged: it downloads 128 trees at a time | 2,359 | 2,169 |
