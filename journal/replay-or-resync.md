# Replay or resync for a lagging sibling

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

## Decision

Replay up to 4 records plus one per 8 members, within the service's byte limit. Otherwise resync. The term per member is an
estimate, not a measured optimum: a pruned tree grows with the blank part of the tree, up to the whole tree.

## What failed

- **No window.** All 3,000 replies queued on the link. Each carried a reservation, which blocked the group's other members
  meanwhile. The acknowledgement of the lockout arrived after 2.9 s instead of 0.44 s, and background fetches started because
  the refresh looked stalled.
- **A limit in records only.** A thief could leave four 256 KB messages in each group. Found in review.
- **Resync in a contended group.** A lagging refresher needs an epoch of its own. When the service reports other waiters, the
  device now fetches up to 1 MiB and submits an Update proposal. This was part of a larger overload fix and has no figure of its own.
