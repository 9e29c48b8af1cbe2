# Replay or resync for a lagging sibling

**Partly deleted in 0.3.0.** Groups of over 512 members no longer have a rule of their own, and a refresh never submits an Update proposal.

## Problem

A sibling that is behind must refresh 3,000 groups. It can fetch and apply each backlog and then commit (replay), or replace
its leaf by external commit on a pruned tree and read the backlog later (resync).

## Measurements

3,000 groups of mean size about 30, one stale sibling with 4 cores, 50 ms and 50 Mbit/s, three nodes, all on one busy 32-core
machine. Each row is a single run, so only large differences count. Times include the sibling's process start.

| Design | Missed commits | Downloaded before done | Sibling CPU | Report to done |
|---|---|---|---|---|
| Replay whatever fits the service's byte limit | 30,000 | 83 MB | 16.3 s | 15.2 s |
| Resync, all requests at once | 30,000 | 11 and 17 MB | 3.2 and 4.3 s | 3.1 and 3.7 s |
| Resync, 384 in flight | 30,000 | 9.3 MB | 3.3 s | 2.9 s |
| Resync, 384 in flight | 150,000 | 9.0 MB | 3.3 s | 2.8 s |

The replay run had no window either, and 1,556 of its fetches ended with no reply. Its bytes alone take 13 s on that link.

A resync downloads about 3.1 KB a group, and a commit is about 1.4 KB, so bytes break even at two or three commits. A resync
also costs a write in the account's log, and cannot be combined with other users' refreshes. The roofline for 9.3 MB is 1.5 s,
plus 0.4 s to connect and report and 0.15 s for the last attempt. The window, at about 1,350 groups/s, is the likely rest.

## Where to switch

The same sibling, with the groups of `siblings.toml`, on 6 shared cores; one run each. The bytes are steadier than the times.

| Missed commits per group | Always replay | Always resync |
|---|---|---|
| 1 | 5.8 MB, 2.5 s | 10.3 MB, 3.3 s |
| 2 | 9.8 MB, 2.6 s | 10.4 MB, 2.3 s |
| 4 | 18.2 MB, 3.5 s | 10.3 MB, 2.5 s |
| 8 | 35.5 MB, 6.1 s | 10.4 MB, 2.3 s |

The two break even at two commits, where their bytes are equal. A message is much smaller than a commit, and a device knows only the
number of records that it has missed.

## Decision

With more than 4 records plus one per 8 members, resync. Otherwise ask for the backlog, but only if all of it is smaller than the pruned
tree, whose size the device computes from its old tree. A refusal costs a round trip and no records. A group of more than 512 members
replays up to the service's limit, because a resync cannot share its epoch with other users' refreshes.

At 8 missed commits per group, the limit in records alone took 19.4 MB and 3.7 s, and the limit in bytes 9.2 MB and 2.4 s. Compressing
the pruned tree accounts for 1.2 MB of that.

Since a resync downloads only a [patch](quotas.md#tree-patches), the limit is an eighth of the pruned tree plus 2 KiB. It was a quarter in 0.2.0.

On an idle 32-core machine, 60,000 missed commits took 2.01 s and 600,000 took 2.08 s (one run each).

## What failed

- **No window.** All 3,000 replies queued on the link. Each carried a reservation, which blocked the group's other members
  meanwhile. The acknowledgement of the lockout arrived after 2.9 s instead of 0.44 s, and background fetches started because
  the refresh looked stalled.
- **A limit in records only.** A thief could leave four 256 KB messages in each group. Found in review.
- **Resync in a contended group.** A lagging refresher needs an epoch of its own. When the service reports other waiters, the
  device now fetches up to 1 MiB and submits an Update proposal. This was part of a larger overload fix and has no figure of its own.
