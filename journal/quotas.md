# Quotas

## Problem

One user could fill the disks, or take all 32,768 group slots of another. A thief who made 800 groups of 500 colleagues from
last-resort KeyPackages stretched a phone's revocation to 282 s, which is 0.7 ms for each membership.

## Sizes

A token bucket gives a thief two quotas in a day: a full bucket and the refill. 10,000 memberships let a user fill the
largest group at once. 20,000 cost the phone 14 s at the rate above. Groups without members cost it round trips instead,
so a creation counts as 10, which allows 2,000 of them. The target's mean user sends under 2 MB a day, and 256 MiB is over 100 times that.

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

## Measurements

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
resync than to replay, and the quota reaches 2,000 groups. Lower the byte quota first if the margin must grow.

With a real file system filled to its reserve by 918 maximal messages, a revocation of 20 groups was done in 35 ms, and messages
were accepted again once space had been freed.

## Remaining gap

A user can keep their own revocation pending, and commits are not charged as bytes during one. Only the disk reserve bounds that. A thief cannot start one.
