# One sibling refreshing, or all of them

## Problem

A refresh of 3,000 groups is bound by one device's cores and uplink, while its siblings are idle. A device does not know which
siblings are online.

## Design

All siblings sort the groups alike. The one that made the inner Remove works from the start, through every group. Each of the k
others takes every k-th group from the end, up to an equal share, and everybody skips a group that is already refreshed. Nothing
waits for an absent sibling. The first 384 groups are never shared. Any sibling takes over everything after 1.5 s without progress.

## Measurements

Two surviving siblings with 4 cores and 50 ms each, 3,000 groups of mean size about 30, three nodes on one shared 32-core machine.

| Version and load | Link | One sibling | Shared |
|---|---|---|---|
| No upload window; machine half busy; one run each | 50 Mbit/s | 1.05 s | 1.13 s |
| The same | 8 Mbit/s | 5.2 s, after a 4.2 s disk stall | 6.1 s |
| 768 commits in flight; CPU saturated and revocations overlapping; alternating | 50 Mbit/s | 12.7, 15.1, 14.2 s | 8.5, 10.2, 10.4 s |
| The same | 8 Mbit/s | 14.8, 21.5, 9.2 s | 21.3, 24.8, 17.3 s |
| 768 in flight; busy machine, one revocation at a time; one run each | 50 Mbit/s | 1.84 s | 1.98 s |
| The same | 8 Mbit/s | 4.79 s | 4.96 s |

Without a window, sharing lost. The reporter had computed all its commits within 0.6 s and queued them on the link, so it could
skip nothing: 1,212 of them lost to the sibling's. The saturated runs mostly measure the machine.

With the window, the work does split: the reporter made about 1,900 attempts instead of 3,000 and uploaded 2.4 to 2.7 MB instead of
3.5 to 3.7 MB. The expected halving of the time did not follow. The likely bound, by calculation only, is the downlink: every commit
is pushed to every sibling, its author included, and 3.5 MB take 3.5 s at 8 Mbit/s either way. Not pushing a commit back to its
author would remove that bound, and has not been built.

## Decision

Sharing is on, and `DisableSharedRefresh` turns it off. The evidence is weak: it was about 30% faster when the reporter was short of
CPU, 4 to 8% slower otherwise, and about 40% slower on a slow link under overload. There is no comparison on an idle machine.
`korvel-sim run device/testdata/refresh.toml` isolates this path.
