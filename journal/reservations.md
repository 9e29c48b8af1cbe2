# Reservations and held proposals

**Partly deleted in 0.3.0.** A reservation is now called a commit lease. Refreshes no longer collect proposals ([replacement.md](replacement.md)), and carried changes
have replaced the turns of Adds and Removes ([pending-changes.md](pending-changes.md)).

## Problem

A refresh is a commit, and one commit wins each epoch. A sibling whose round trip is longer than the
group's commit interval never wins. After a recall, hundreds of users must refresh the same group:
one after another, 400 users at 200 ms need 80 s, and P3 allows 60.

## Options

| Option | 60 users, round trips of 200-260 ms | Verdict |
|---|---|---|
| A queue of reservations, one commit each | 14.8 s, 60 epochs | Kept for at most two waiters, for resyncs, and for clients that cannot propose |
| Grant the epoch at once, and invite the others to propose for it | Not built | The holder's commit and the proposals arrive after the same round trip, so the holder's commit (up to 411 KB) must be refused or the proposals are wasted |
| Collect proposals while nobody holds the epoch, then grant it with them | 0.86 s, 3 epochs | Chosen |

The times are virtual, with real MLS and no CPU cost: `TestManyRefreshesShareFewCommits`, and the
same test with `canPropose` false.

A request that must wait is parked in the leader and answered when the epoch ends, so it neither
polls nor builds a commit for an epoch that it cannot have. With very unequal round trips (10 users,
30 ms to 2.5 s), collection gains nothing: 12.3 s and 10 epochs either way.

The schedule is in the leader's memory. In the log it would add a synced write to each lost race,
and losing it costs each waiter one more attempt.

## A refusal must be final

The router resends a request whose reply was lost, so two copies of a commit can be in flight. If
one copy is refused because of a reservation, the other could be applied after the reservation
expires, when the device has already deleted that commit's secrets. A commit that is refused while
its epoch is open is therefore fenced through the log. The fence's hash covers the Welcome too, because
a commit that only adds members is deterministic and would otherwise stay fenced when it is rebuilt.

## Failure: priority inversion under overload

`faults.toml` on five 2-core machines overloaded the nodes, and 16 of 40 revocations took 60-112 s.
The first guess was serial reservations behind slow holders in the hot groups. It was wrong. In the
three revocations that were traced, the last group had fewer than one commit attempt a second, and
nearly every refresh attempt ended in `OUTCOME_UNKNOWN`.

Refreshes had their own workers, but an ordinary commit held its group's lock while it waited for
an ordinary worker. That queue was unbounded and kept requests whose callers had timed out and
retried. A refresh waited for the whole queue once for each retry ahead of it.

Now validation, fences and the reading of missed records happen outside the lock, a request leaves
the ordinary queue after 1 s with `OVERLOADED`, and tree reads for a stale leaf use the refresh
workers. `TestOverloadIsShedAndDoesNotDelayARefresh` keeps the case.

A smaller reproduction pins three nodes to one shared core and offers 900 commits and 500 messages a
second from 400 users, with 10 revocations of 100 groups each. Three alternating runs on a busy machine:

| Version | Slowest revocation of each run | Commits accepted a second |
|---|---|---|
| Before | 12.5 s, 15.7 s, 46.0 s | 597, 570, 598 |
| After | 4.7 s, 4.8 s, 3.6 s | 637, 635, 512 |

## Ordinary commits in busy groups

Ordinary commits in groups with 20 commits a second waited for up to 27 s, because each loser
retried after a random backoff and could lose again. The leader now parks the losers and gives them
the epoch in order of arrival. A first turn holds back only the other losers: a new commit that wins
meanwhile is throughput gained, and a turn that is never used stalls no new commit. A second turn is exclusive.

Acknowledgement p99 in the simulator, in three alternating runs on four cores. Both versions cap the
device's backoff at 100 ms.

| One group | No queue | Queue |
|---|---|---|
| 300 members, 20 commits/s, 6 ms for each attempt | 29, 24, 29 ms | 54, 32, 27 ms |
| 30 members, 200 commits/s, 80% of capacity | 4,194, 573, 639 ms | 107, 50, 80 ms |
| 30 members, 400 commits/s offered | 11.5, 8.7, 11.3 s at 234-277 a second | 10.0, 8.9, 10.0 s at 252-264 a second |

A group accepts one commit for each turnaround of a device, so 20 a second need a turnaround well
below 50 ms. No order helps beyond that.

## Ordinary updates share commits

In the peak run 2,464 Updates timed out. Its report does not name their groups, but added delay reproduces such a backlog. Only
refreshes could use held proposals. Now the queue of losers collects them too, and one turn carries them all.

`go test ./internal/e2e -run xxx -bench BusyGroup -benchtime 1x -round-trip 100ms` offers 400 updates at 20 a second to a group of 300.
Three alternating runs on five shared cores:

| Round trip | Version | Median, ms | Maximum, ms | Epochs |
|---|---|---|---|---|
| 100 ms | One commit each | 13,067, 12,805, 12,647 | 41,605, 40,587, 37,216 | 399-400 |
| 100 ms | Shared commits | 636, 681, 638 | 1,651, 1,653, 2,333 | 122-132 |
| 0 | One commit each | 15, 22, 11 | 118, 592, 158 | 399-400 |
| 0 | Shared commits | 10, 21, 11 | 86, 985, 87 | 399 |

The refreshes' schedule was not reused, because it blocks every other commit, and a steady stream of updates would have starved Adds and
Removes. In the queue, a collection starts only when an update is next in order.

An Update proposal blanks its path, so later commits are larger. A collection therefore needs more than 4 waiting updates plus one for
every 64 members, and a group that keeps up sends no proposal. That threshold was reasoned, not tuned, and the growth of commits was
not measured. Adds and Removes still take an epoch each.

## One scheduler

The refreshes' schedule and the losers' queue each had their own turns and their own collection of proposals, and delegation would have needed a third
copy. `CommitScheduler` now runs one queue for each class, and a table holds what differs between them. Two behaviours of refreshes changed: a waiter
with no request in the leader blocks nobody, and the count of unused turns lives in its position instead of a separate map.

| Virtual time, as above | Before | After |
|---|---|---|
| 60 refreshes, round trips of 200-260 ms | 0.86 s, 3 epochs | 0.86 s, 3 epochs |
| 10 refreshes, round trips of 30 ms to 2.5 s | 12.3 s, 10 epochs | 14.1 s, 10 epochs |

The second row is worse. The guess was that a collection ends before a slow user can answer, but doubling its length changed nothing. The cause was not found.

## Failure: a backlog inside each device

`audit.toml` on separate machines at cc9c25e had 1,121 calls time out after 60 s: 897 leaf updates, 179 sends, and 45 reconnects that waited for
them. Nearly all were in the group that is offered 40 updates a second. The first guess was the merged scheduler, but the history points elsewhere:

| Seconds | Epochs of that group | Conditions |
|---|---|---|
| 0-45 | About 25 a second | |
| 45-60 | 30 in total | A slow disk and power losses; refreshes go first |
| 60-75 | 108 | Links are capped from second 65 |
| 75-110 | 20 | A zone is partitioned on capped links, and then the delayed refreshes go first |
| 110-150 | About 12 a second | The group is often sealed |

The calls accumulated in about 45 devices, behind `commitMutex`. The service shares a commit between users, but a device submitted one call at a time, so
each call needed an epoch of its own. The mutex has no order, so an old call could keep losing it to new ones. A Send that must first end the epoch (its device
has a proposal outstanding, or an eviction is due) waited for the same mutex, even after another member had ended that epoch. The group accepted sends
in seconds 73, 112 and 122, yet sends kept timing out until after second 160.

Now one accepted leaf ends every `UpdateLeaf` call that began before its keys were derived, and a commit that becomes obsolete stops waiting for the mutex.
`TestConcurrentLeafUpdatesOfADeviceShareCommits` (40 epochs for 40 calls before) and `TestObsoleteCommitStopsWaitingForItsTurn` keep the cases.

Neither of two local runs isolates the timeouts. Both had 400 users, that group, a revocation every 1.8 s and three pauses of the group's quorum. One run of each:

| Pauses | Version | Failed calls | Slowest acknowledgement | Update proposals |
|---|---|---|---|---|
| 20-22 s, 5 s apart | Before | 0 | 60.2 s | 3,546 |
| | After | 0 | 47.1 s | 1,092 |
| 30-31 s, 2 s apart | Before | 2,612 | Timeout | 162 |
| | After | 2,560 | Timeout | 76 |

In the second, calls failed in small groups too, so 2 s is probably too short for the shard to recover. Updates still have no bound while refreshes take every
epoch. The history also has a stall of about 4 s at second 171, with every request parked in the leader. Unused turns are the guess, which was not tested.

## Other users' latency during a revocation

The simulator reports an acknowledgement p99 of seconds during a revocation of 3,000 groups. The guess
was that ordinary commits queue behind refreshes. But the median rises too, and 95% of the requests are
messages, which use no worker. To separate the service from the simulator, `benchmarks/throughput
-profile` sent 500 messages a second from its own core, in its own groups, during 22 s of
`headline.toml` with three such revocations (nodes on 12 cores, simulator on 19; one run):

| Client | p50 of each second | p99 of each second |
|---|---|---|
| Simulator | 24 ms to 8.7 s | 7.7 to 28 s |
| Separate process | 2 to 9 ms | 68, 86 and 145 ms in the three worst seconds; otherwise 6 to 28 ms |

Most of the delay is therefore not in the service's message path. The likely cause is the simulator's
background devices, which must all process the 3,000 commits. The remaining 68-145 ms still miss the
goal of 50 ms, and have not been profiled.
