# Pushing refreshes lazily

## Problem

A revocation in 3,000 groups pushed each commit at once to every online member, about 820,000 deliveries at peak, just when the
revocation needs the links. Nobody needs a quiet group's commit before its next record.

## Decision

The gateway holds such a commit once for the group, not for each session, so holding costs nothing for each member.

| Choice | Reason |
|---|---|
| A group is active for 2 s after a record | Its next record releases the commit anyway, so activity only saves one sender a round trip |
| Release after 3 to 10 s, not 30 s | The deliveries are the same in total. A longer hold refuses more senders, and leaves more to download for a user who then revokes |
| 500 deliveries a second are not held | A small deployment has the capacity, and behaves as before |
| A refreshing user gets all held commits at once | Each would otherwise cost that user's refresh a conflict |
| Nothing is held from a user in 1,000 groups | 1,000 held commits of 6 KB take 1 s of a 50 Mbit/s link (calculated), which is the whole goal for a revocation |

Only the chosen values were run. The fixed release time was wrong on full links; [push-bytes.md](push-bytes.md) replaces it.

## Result

`headline.toml` cut to 2,000 users and a third of its traffic, without hot groups, with one revocation of 3,000 groups. One run on an
overloaded host, in which the revocation took 3.0 s. The figures are the gateways' deliveries above the steady 17,800 a second.

| | Deliveries |
|---|---|
| While the revocation ran | About 18,000 |
| Until 10 s later | About 184,000, at no more than 23,000 a second |

So a tenth was prompt. At peak a group gets a third as many messages, so the share should be lower there.

## Failure

The first version crashed the node when it held a commit whose author was connected, by queueing an empty list of earlier commits.
No test reached it, because the allowance of 500 deliveries covers every small test. `lazy_test.go` now exceeds it.

## The first 2 s of a revocation

At 10% of the peak, with one connection for each device, a revocation added about 100,000 deliveries in 2 s although it took 3.6 s. The largest groups go first, and
by their rates a fifth of them have had a record within 2 s. A group is now active only after two records. At 15% of the peak, three revocations of 3,000 groups then finished
within 1.9 s each, and those 2 s had -13,000, 35,000 and 38,000 more deliveries than the rate before them gives. The first figure shows the noise. 169307f makes about 820,000 (calculated).

Releasing 2 MB/s plus a sixteenth would have kept commits held for minutes, and a device that moves downloads all of them at once. With [abridged commits](abridged-commits.md) the
share is 8 MB/s plus a quarter. A released commit waits up to 750 ms for another write to its connection. That saving was not measured by itself.
[controllers.md](controllers.md#home-gateways-and-lazy-commits) compares the result with pushing every commit at once.
