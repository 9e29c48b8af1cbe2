# One sibling refreshing, or all of them

**Deleted in 0.3.0.** Siblings no longer divide the groups, because other members commit a Replacement ([replacement.md](replacement.md)). The takeover remains.

## Problem

A refresh of 3,000 groups is bound by one device's cores and uplink, while its siblings are idle. A device does not know which
siblings are online.

## Design

All siblings sort the groups alike. The one that made the inner Remove works from the start, through every group. Each of the k
others works from the end, first through its own stripe of 1/k of the groups and then through the other stripes. Everybody skips a
group that is already refreshed, so they meet wherever their speeds decide, and nothing waits for an absent sibling. A refresh of at most
256 groups is not shared. Any sibling takes over everything after 1.5 s without progress.

## The first version gained nothing

It gave each helper a fixed share. Two surviving siblings with 4 cores and 50 ms each, 3,000 groups of mean size about 30, three nodes on one shared 32-core machine.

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
is pushed to every sibling, its author included, and 3.5 MB take 3.5 s at 8 Mbit/s either way.

## What made it work

`korvel-sim run internal/deviceengine/testdata/refresh.toml`: two siblings, 3,000 groups, 7.8 MB of commits. All processes share 8 cores of a
busy machine, so the link was cut to 8 Mbit/s to make it the bottleneck. Each row removes one change; three rounds, in turn.

| Version | Report to done | Uploaded by the reporter |
|---|---|---|
| All changes | 3.98, 3.99, 4.02 s | 3.7 MB |
| No sharing | 7.34, 7.32, 7.30 s | 7.2 MB |
| The user's own commits pushed, instead of announced | 9.13, 8.77, 8.69 s | 7.4 MB |
| No limit of 64 unsent commits (`refresh-pipeline.md`) | 4.93, 4.92, 4.95 s | 4.5 MB |
| No compression | 4.24, 4.25, 4.27 s | 4.1 MB |
| The first version (a50b01f; 8 cores of another machine) | 11.9, 11.8, 11.9 s | |

The guess about the downlink was right, and the effect was worse than calculated: the news that a group was refreshed queued behind
the pushed commits, so both siblings uploaded nearly everything. The gateway now announces all of the user's commits during a
revocation, not only the author's own. With more than two siblings the others' commits would still have filled the downlink.

At 50 Mbit/s the 8 cores are the limit: 1.12, 1.31 and 1.70 s shared, against 1.38, 1.90 and 2.13 s, alternating while the machine's
load rose.

At first the helpers never touched the first 256 groups. In `siblings.toml` the reporter was killed with one of them unfinished, which
then waited for the takeover: 4.3 s, although the other groups were refreshed after 1.7 s. Helpers now go through the whole order.

## Decision

Sharing is on, and `DisableSharedRefresh` turns it off. It has three costs:

- 100 to 170 duplicate commits where the siblings meet.
- Each sibling fetches the other's commits after the refresh, which took 1.3 s. Until then it delivers no later message of those groups.
- The service fans the commits out to other members in half the time.
