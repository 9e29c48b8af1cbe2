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

## Undo, eviction, restore and the help desk

```
go test ./internal/e2e -run '^$' -bench 'Incident|ManyUsers' -benchtime 1x -round-trip 50ms
```

The device and the administrator have a 50 ms round trip and 50 Mbit/s. The backup and quota commands use loopback. The machine had 32 cores and a
load average of 60 to 290. One run each, after the fixes below.

| ms | 150 groups | 3,000 groups |
|---|---|---|
| `Send`; `SendWithKey` with a new key; with a used one | 55; 54; 54 | 63; 58; 58 |
| A woken phone opens its store, syncs and reads one message | 326 | 347 |
| Rejoin every group after an eviction, and read a message from escrow in each | 1,513 | 12,116 |
| Count the thief's changes, one in each group; list them | 53; 55 | 55; 261 |
| Undo half of them as the owner; as an administrator | 116; 119 | 568; 680 |
| `backup create`; `verify`; `restore` of three nodes; `resume` | 75; 1; 226; 223 | 397; 3; 581; 540 |
| First `Send` after the restore, with the reconnection and a rebuild | 805 | 878 |
| A later `Send` that rebuilds its group | 589 | 591 |
| Send to every group, 64 at a time | 2,326 | 32,672 |

| ms | 100 users | 10,000 users |
|---|---|---|
| Search, with up to 1,000 results | 53 | 60-67 |
| Look up a name in another case | 54 | 61 |
| Read the whole audit log in pages of 1,000 | 56 | 859 |
| Set a quota; enrol in another organization, on loopback | 22; 18 | 22; 21 |

`korvel dev` was ready in 1.1 s on the data of 20,000 users that 169307f had written. The first `korvel admin users`, which builds the
name index, took 123 ms, and the second 39 ms. `korvel backup create` copied those 157 MB in 1.0 s.

Two operations waited for round trips that they did not need. Three alternating runs with 3,000 groups:

| ms | Before | After |
|---|---|---|
| Undo 1,500 changes as the owner | 3,372; 3,283; 3,098 | 778; 717; 568 |
| The same as an administrator | 6,870; 6,107; 5,883 | 829; 963; 680 |
| Rejoin and read escrow | 20,633; 20,618; 19,611 | 13,907; 12,647; 12,116 |

**Undo** made a request for each group: 32 at a time in the SDK, 16 over gRPC, and one at a time in the console, which would have
needed 150 s for 3,000 groups. More concurrency would have helped only the SDK, because a gRPC connection has 16 streams. A request now names
24 groups, about as many as fit an Admin request. The console was not timed.

**A rejoin** synced the account for each group, although the device already knew of the eviction. Seven round trips remain for each group,
and the background window runs 128 tasks. A larger window was not tried: it bounds the bytes behind which a `Send` waits.

A rebuild takes 11 round trips, and was left alone. In one run, while the load average rose from 10 to 270, the first two sends after the restore
took 13 and 6 s, and sending to every group 96 s. Eight later runs of those two sends stayed under 1 s, and the cause was not found.

## Release 0.3.0

The same benchmarks, once each, with a load average of 40 to 45 on 32 cores. `Send`, the woken phone, the lists and the undo are within 1.5 times
the figures above. New or slower:

| ms | 150 groups | 3,000 groups |
|---|---|---|
| List a revoked device's messages, one in each group | 82 | 398 |
| Rejoin every group after an eviction, and read a message from escrow in each | 1,773 | 13,869 |
| `backup restore` of three nodes | 446 | 1,252 |

A search among 10,000 users took 58 to 97 ms. The commands ran against `korvel dev` on loopback, with a load average of 130 to 330, once each.
The thief had sent a message in every group, added a user to a tenth of them and emptied another tenth. One colleague was online.

| Command, with the start of its process, ms | 150 groups | 3,000 groups |
|---|---|---|
| `device approve` | 433 | 2,363 |
| `device revoke`, until done | 393 | 3,343 |
| `device messages`; `admin messages` | 186; 95 | 1,268; 408 |
| `device changes`; `undo --all` | 142; 389 | 276; 776 |
| `device sync` that rejoins the emptied groups | 261 | 2,541 |
| `admin approve-recovery`; from then until `device recover` ends | 67; 637 | 58; 1,402 |
| `device erase` | 56 | 198 |

The two worst were older commands. `ListMembers` now asks the service for evicted users, and `device groups` called it for one group at a time,
which would take 150 s for 3,000 groups at a 50 ms round trip. `device receive` synchronized the disk once for each event. Three alternating runs:

| 3,000 groups, ms | Before | After |
|---|---|---|
| `device groups`, with 256 concurrent calls | 7,457; 7,845; 7,080 | 703; 1,258; 620 |
| `device receive` of 7,571 events, acknowledged 256 at a time | 12,715; 15,653; 12,004 | 728; 809; 611 |

An application that lists the members of every group pays the same request for each.
