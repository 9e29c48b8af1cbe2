# What fills the links after a zone's loss

Delegation, which this entry mentions, was deleted in 0.3.0 ([replacement.md](replacement.md)).

## Problem

Revocations survived full links, but ordinary traffic did not recover. In `zone-loss.toml` on separate machines, gateways sent
123 MB/s without revocations and 222 MB/s with them, against 166 in an earlier run without delegation.

## Attribution

Temporary counters in the peer transport, the gateway and the SDK's record queue. One run of `zone-loss-small.toml` before the
changes below, whose six links carried 21.9 MB/s. The zone is cut off from second 8 to 28. Figures are MB/s over all nodes.

| Seconds | 1-7 | 12-20 | 28-31 | 70-85 |
|---|---|---|---|---|
| Messages pushed, first copy | 9.2 | 6.7 | 6.4 | 9.0 |
| Commits pushed, first copy | 0.6 | 3.7 | 1.1 | 2.0 |
| Second copies by push | 0.0 | 0.1 | 0.6 | 0.1 |
| Fetches and refusals, to devices | 0.0 | 0.2 | 0.3 | 0.7 |
| The same, between nodes | 0.0 | 0.1 | 0.2 | 0.6 |
| Streams | 3.0 | 1.5 | 2.9 | 2.8 |
| Records that a cache lacked | 0.0 | 0.0 | 0.9 | 1.2 |
| Forwarded requests | 0.8 | 0.6 | 0.6 | 0.9 |
| Raft | 2.0 | 0.9 | 0.9 | 1.9 |
| Raft catch-up | 0 | 0 | 4.1 | 0.2 |

Without a fault nothing is sent twice. A message crosses between nodes about seven times: once forwarded, twice by Raft and
four times in streams. The sending device's own copy is about 8% of the pushes (calculated).

The revocations' 1,440 commits are about 200 MB of pushes, nine tenths of it in groups of over 10 members. The four remaining
links carry 0.93 of the steady traffic, and all six have about 6 MB/s to spare. With 40 MB of Raft catch-up, a perfect scheduler
would therefore need about 35 s after the zone's return (calculated), unless commits wait. They cannot wait for long: the large
groups of this workload get a message every 5 to 20 s.

## Changes

| Change | Effect |
|---|---|
| Held commits stay in memory and leave only on an idle link. The cache keeps records for 2 minutes | Reads of records at the end fell from 1.0-1.2 to 0.03 MB/s. Commit bytes did not fall |
| A refusal for an old cursor carries only the head, and `DUPLICATE_GENERATION` carries what was missed | Fetches at leaders in seconds 33-60 fell from about 130 to 60 a second |
| The first invitation goes to a neighbor in the tree | With 128 members and 8 filled paths, four delegations took the mean commit from 1,871 to 1,828 bytes. With the first member as committer it rose to 4,400 (`TestDelegatedRefreshesDoNotBlankTheTree`) |
| Released commits add at most 2 MB/s and a sixteenth | Not measured by itself. Its reason is a run in which one revocation's 2.8 GB overloaded gateways that had no cap |

Failed calls were 2,123 before, 312 after the first change and 139 after the second, in one run each. That overstates the gain. The
cap follows the first 5 s and was 29.2, 31.5 and 31.5 Mbit/s, and a run without these changes, with looser windows and a cap of 32.1, had 382.

With all four and other changes to flow control and delegation, `zone-loss.toml` on separate machines had no failed call, and the
probe was normal 18 s after the zone's return (bbb71d0, one run).

## Uneven backlogs

In that run two nodes stayed saturated to the end while four had capacity. Sends pause at the median lag, which does not help a minority,
and a backlog belongs to its connection. Such a node now moves its clients gradually, and their backlogs go with them. Its count of
queued pushes had to become exact for that: pushes that a fetch or a closure replaced had stayed in it.

One pair of overlapping runs of `zone-loss-small.toml`, at 31.4 and 31.5 Mbit/s:

| | Failed calls; of the probe | Two highest lags in the last 20 s | Sent in seconds 60-80 |
|---|---|---|---|
| Without | 602; 7 | 28 and 20 s, by the inexact count | 18.3 MB/s |
| With | 243; 20 | 8.3 and 0.1 s | 21.7 MB/s |

Latency was not normal at the end of either. In both, a returned node never took its shards back, so their leaders' links stayed full.

Appends to a lagging follower wait for the link, and that wait kept it lagging. Small appends to a healthy preferred leader now use the
replication lane. In two runs all shards were back within 22 s, 251 and 60 calls failed, none of them the probe's, and the second was normal
65 s after the zone's return. I had first discarded this change, after one run without the moves that took as long as 30 s.

## What failed

| Attempt | Result |
|---|---|
| Newest-first only after a wait of 15 s | 2,125 failed calls |
| That, and catch-up with the weight of new records | 1,922 |
| That, and sends paused only at a push lag of 10 s | 944, with lags of over 100 s |

The three ran together on a host that was 97% busy, at about 29 Mbit/s and with no control, so they show only that none is a cure.
With all the changes above, the first had 30 and 818 failed calls in two runs with a saturated load generator. It was not kept.

I expected holding until the next use to remove most commit bytes. It only moves them. The remedy is smaller commits, which filled trees give and
these workloads exclude.

## The probe's latency

The probe saw a delivery p50 of 113 ms where other devices saw 31. Each of its devices is in eight groups and gets eight records a
second, four of them its own. The gateway therefore batches its pushes for up to 150 ms. This is from reading the code, not from a trace.
