# Quotas

Delegation, which this entry mentions, was deleted in 0.3.0 ([replacement.md](replacement.md)).

## Problem

One user could fill the disks, or take all 32,768 group slots of another. A thief who made 800 groups of 500 colleagues from
last-resort KeyPackages stretched a phone's revocation to 282 s, which is 0.7 ms for each membership.

## Sizes

A token bucket gives a thief two quotas in a day: a full bucket and the refill. 10,000 memberships let a user fill the
largest group at once. 20,000 cost the phone 14 s at the rate above. Groups without members cost it round trips instead,
and up to 4 KB of padding each. So a creation counts as 20 (at first 10), which allows 1,000 of them. The target's mean user sends under 2 MB a day, and 256 MiB is over 100 times that.

## Where to count

| Option | Verdict |
|---|---|
| Bytes in each gateway's or group leader's memory | The quota grows with the cluster, and a restart resets it. Not built |
| Bytes in the account, for each message | Doubles the Raft entries. Not built |
| Bytes in the gateway, charged to the account for each MiB | Chosen. A message costs a few atomic operations, and about one in 1,000 causes an entry |
| That counter for each user | A thief's excess would block the owner's phone after the revocation. It is for each device, and the account refuses a revoked one's |
| Memberships charged from the group's outbox | Concurrent commits would all pass before the first charge. Not built |
| Memberships charged before the join intents | Chosen. A commit that adds costs one more entry and round trip. A creation is charged in its intent's entry |

A commit that loses its epoch must not pay twice. Instead of a refund, the account remembers its last 16 charges by group, invitees
and the group's latest removal. The byte quota answers `OVERLOADED`, because the gateway cannot know whether an earlier copy of the request was
applied, and a final refusal would say that it was not.

The daily quota alone lets one user fill another's slots in 36 days. A count for each inviter would add a row to every join, so
an account attributes only the slots beyond 4,096. A leave frees the slot but keeps the leaf in the index, since the leaf still needs its refresh.

## Deposits

With 1,000 evicted users a deposit has about 530 KB, so 511 epochs used up an honest sender's day, and the SDK then retried for hours.

| Option | Verdict |
|---|---|
| Deposits are free | A commit of 1 KB would buy a stored deposit of any size |
| A sender reuses its wrapped keys in later epochs | Each rejoin changes the recipients, which is when deposits are frequent. It also needs a row that outlives epochs |
| Charge the message keys, which the sender chooses, in full, and the rest at 1/32 | Chosen. That allows about 14,000 such deposits a day (calculated), and bounds an abuser at 32 quotas |

The SDK now returns `ErrQuotaExceeded`. The code on the wire stays `OVERLOADED`, and an earlier transmission's unknown outcome stays in the error.

## First measurements

`go test ./internal/e2e -run none -bench AfterFlood -benchtime 1x`. The time runs from starting the phone's process until done. The
phone has 2 cores, portable cryptography, 8 Mbit/s and a 120 ms round trip. No other member is online, so nothing is delegated. The thief spends 20,000
memberships, and then over 500 MiB on maximal messages across the user's real groups. Each figure is one run, at a load average of 60 to 140 on 32 cores,
at 6ac738d for 3,000 groups.

| The thief's groups | 3,000 real groups | 150 real groups\* |
|---|---|---|
| None, and no messages | 19.0 s | 4.0 s |
| 2,000 of 1 member | 47.2 s | 12.8 s |
| 689 of up to 20 | 49.3 s | 15.4 s |
| 40 of up to 500 | 50.5 s | 16.0 s |
| 13 of up to 2,000 | 50.4 s | 17.7 s |

\* With the benchmark's first sizes, drawn in proportion to size with replacement, for a mean of about 190 members. That was wrong
for 3,000 groups, because the organization of `phones.toml` has few large groups, and the benchmark now takes its sizes from that plan. With
the first sizes, 3,000 groups and the flood of 2,000 took **102 s**. Their commits alone are about 47 MB, or 47 s of that link, so such a user needs delegation to meet P3.

The flood adds 9 to 14 s with 150 groups and about 30 s with 3,000. The likely difference is the bytes: one maximal message makes a group cheaper to
resync than to replay, and the quota reaches 2,000 groups.

With a real file system filled to its reserve by 918 maximal messages, a revocation of 20 groups was done in 35 ms, and messages
were accepted again once space had been freed.

## Tree patches

Those floods were not the worst, and the byte quota was the wrong suspect. One commit in each group forces a resync too, and the
188,000 leaves of 3,000 blank trees are 53 MB after compression. Three of the shapes below broke P3.

| Option | Verdict |
|---|---|
| Charge a commit by the size of its group | To bound the download it would allow 8 commits a day in a group of 5,000 (calculated) |
| Send only the leaves' encryption keys | 6 MB, but the device could not check them against the tree hash |
| Send only the subtrees that have changed | A thief can replace every leaf at no charge, or cause a repair that does |
| Cache credentials across groups | Halves the bytes at best, and only if the groups overlap |
| Compress with the device's last tree as a Zstandard dictionary | Chosen. An unchanged leaf costs under 1 byte, and a replaced one about 130 instead of 280. A device keeps that tree when it loses its state |

A patch costs the service 0.2 ms for 60 leaves, 1.7 ms for 500 and 6 ms for 2,000. The fastest level misses most matches in a
dictionary of 400 KB, so the level grows with the size.

Seconds until done with 3,000 real groups, on 8-core machines. Each figure is one run. The thief also spends all memberships.
The last column includes other changes to the scheduler and to conflicts.

| In each real group | Before | With patches | With the three fixes below |
|---|---|---|---|
| Nothing, and no new groups | 18.5 | | 22.1 |
| 160 KiB of messages | 55.5 | 35.5 | 28.4 |
| Messages just below the size of the pruned tree | 76.2 | 50.7 | 23.2 |
| Messages just below the new limit of a replay | | 36.6 | 25.6 |
| A resync, and messages that fit in a conflict | | | 24.8 |
| A hijacked leaf that the phone has seen | 76.2 | 25.4 | 27.6 |
| A hijacked leaf and a GroupInfo, each with 1,600 bytes of padding | | 42.7 and 54.8 | 32.1 and 32.5 |
| Every other member's leaf replaced | 64.0 | 36.3 | 40.6 |
| Both of the last two | | 86.3 | 46.0 |

- Hundreds of delegations failed at once, and each conflict carried up to 32 KiB and 256 bytes a member of a backlog that the phone
  then discarded. It now carries a whole backlog of about a resync's size, or nothing. That took the last row to 45.3 s.
- A phone that had learnt from a conflict that its leaf was replaced still fetched the backlog, 19 MB in all.
- Where it had not, it would replay every group up to the hijacking commit. It then resynced after 32 such replays, and now does after 8. This and the
  previous fix were measured only together.

The last row downloads 42 MB, so it is at the limit of the link. A replaced leaf whose user has a new credential costs the
full 280 bytes. If that held for all 188,000, the download alone would exceed 60 s. Credentials change about monthly, and a thief cannot
change a colleague's.

## Larger groups

The benchmark's first sizes, with a mean of about 190 members, broke P3 in release 0.2.0. One run each, three at a time on 32 cores:

| Groups | Flood | Done |
|---|---|---|
| 150 | `replaced_and_padded` | 10.9 s |
| 3,000 | `none` | 49.5 s |
| 3,000 | `large_backlog_size_1` | 56.0 s |
| 3,000 | `hijacked_leaves` | **73.8 s** |
| 3,000 | `padded_leaves` | **78.6 s** |
| 3,000 | `replaced_and_padded` | **97.6 s** |

The commits alone take 47 s of the uplink (calculated), which leaves 13 s for what a flood adds. With no flood the phone now takes
53.7 s, so the download and the processor must hide behind the upload. The worst flood, `replaced_and_padded`, after each change; single runs
on a busy machine:

| Change | Done |
|---|---|
| Release 0.2.0 | 98 s |
| A quota of replaced leaves (80,000 a day), a leaf of at most 1 KiB and a GroupInfo of at most 512 bytes | 69 to 73 s |
| Replacements instead of delegation. The phone now spent 24 s on backlogs of groups of over 512 members, which it then discarded | 80 to 82 s |
| That rule for large groups deleted; also the order by size deleted | 150; 140 s, on a saturated machine |
| A download holds one slot for each 64 members, and 8 failed replays end replaying: by size; by ID | 69.8; 70.1 s |
| No verification of the leaves' signatures in a resync | 55.8 and 57.3 s |

- Deleting the rule first made things worse. The window counted requests, so it queued 70 s of large downloads, and the acknowledgements
  of the uploads waited behind them.
- The order by size gained nothing once downloads were weighted, and is deleted with the rule for the busiest groups.
- At 70 s the phone's two cores were the limit, and leaf signatures took 43% of them. The service can prune those leaves anyway, and the device
  discards the resync's result and validates the whole tree before it uses the epoch.
- `replayed_backlog` then took 75.7 s: backlogs of a quarter of the tree are 60 MB. The limit is now an eighth, and that flood, refitted
  to the new limit, takes 54.9 s. A stale sibling in a large group resyncs sooner as a result, which was not measured separately.

All floods with these changes, one run each. The load average was 75 to 205, and the timed part had scheduling priority:

| Flood | Done, s |
|---|---|
| `none` | 53.7 |
| `large_backlog_size_1`, `_20`, `_2000` | 54.4, 56.1, 58.1 |
| `replayed_backlog`, `conflict_backlog`, `resync_and_backlog` | 54.9, 55.3, 55.3 |
| `tree_sized_backlog` | 56.3; 70.1 in a run at a load average of 415 |
| `hijacked_leaves`, `padded_leaves` | 54.7, 54.5 |
| `replaced_leaves`, `replaced_and_padded` | 57.5, 55.8 |

A flood therefore adds at most 4.4 s. The margin to 60 s is the user's own: 570,000 leaves of blank trees are what 8 Mbit/s carries in that time.

Four rows were repeated after the reporter's [hedges](replacement.md#hedges): 53.0 s with no flood, and 56.1 to 58.1 s with the three slowest.

## With colleagues online

The same groups with 30% of the colleagues' devices connected, one run each at a load average of 50 to 120. The goal is 3 s.

| Flood | Done, s |
|---|---|
| `none` | 3.6 |
| `large_backlog_size_1`, `_20`, `_2000` | 5.3, 2.4, 3.4 |
| `replayed_backlog`, `conflict_backlog`, `resync_and_backlog`, `tree_sized_backlog` | 2.8, 2.9, 3.7, 2.9 |
| `hijacked_leaves`, `padded_leaves` | 7.7, 7.2 |
| `replaced_leaves`, `replaced_and_padded` | 9.0, 17.4 |

With no flood, the phone's cold start and report took 1.1 s, and the colleagues' one process then used 29 s of CPU, 41% of it for encryption. The other rows were
not traced. We infer that after a hijack or a replacement of leaves, the colleagues must first process that commit or join again. Without scheduling
priority, at a load average of 140 to 260, four of these took 6.5 to 23 s.
