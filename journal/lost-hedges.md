# A hedge that loses to an ordinary commit is repeated

**Problem.** In `headline.toml` the slowest revocation of 150 groups took 1.3 to 1.6 s, against a floor of 0.18. The sibling's [hedges](replacement.md#hedges) won almost every group within 0.2 s.
In a group with 25 commits a second its hedge lost the epoch, and the revocation then waited for an invited member, who first reserved a generation and ran in a saturated load generator.

| Option | Assessment |
|---|---|
| A seal holds the epoch for 150 ms | 269 to 194 ms in a prototype. Not built: the time depends on the sibling's round trip, and such a hold [starved ordinary commits](pending-changes.md#what-starved-after-that) |
| The sibling repeats each lost hedge, in up to 512 groups | It cannot tell a Replacement from another commit, and its second attempt has no turn |
| **The leader gives a lost hedge a turn if the leaf is still stale** | Chosen. It uses the existing queue, needs no constant, and wastes nothing where a Replacement has won |
| Invite a second member after 120 ms | 694 to 460 ms in a prototype with 5% silent members and no hedges. Not built: that time is fitted to a round trip of 50 ms |
| Reserve the invitee's generation before the push | Not built. Members now refresh 1 to 7% of these groups |

## Result

Twelve revocations of 150 groups, three of them with 25 commits a second, in virtual time with the checker. Each cell is one run, with only this change.

| Members' round trip | Before: median; maximum | After | Groups that members refreshed, of 1,800 |
|---|---|---|---|
| 50 ms | 331; 371 ms | 222; 262 ms | 81, then 30 |
| 300 ms | 555; 687 ms | 216; 227 ms | 159, then 14 |

The time no longer depends on the members. A busy group's other commits wait one round trip of the sibling, instead of an invited member's.

Three alternating pairs of a shortened `headline.toml` compare all of 0.4.0 with 0.3.0, on an idle machine ([later, whole runs](three-versions.md) differ). The slowest of 150 groups fell from 369-579 to 338-387 ms,
and of 3,000 from 1.29-1.78 to 1.20-1.35 s. The ranges overlap, and the medians for 150 groups are equal: where members answer quickly, a lost hedge costs little.

## The last groups

At peak traffic the sibling won a quarter of 3,000 groups before its window of lost hedges was full. The three slowest of 30 such revocations then ended in a group of 5,000, which waited 4 to 5 s for its committer.
An invitation's term there is 1 s, and up to 3 s more while the node awaits many answers.

The reporter now takes over once at most 64 groups remain and none has finished for a quarter of `TakeoverTimeout`, about 0.4 s. That needs no new mechanism, and adds at most 64 refreshes.
Resuming the hedges instead would miss the groups whose logs the sibling lacks.

**It was not run at the peak,** where I expect the tail to fall to about 1 s. In virtual time, one checked run each of the [cold phone](bulk-calls.md#a-cold-phone) shows its cost on a slow link, and little gain:

| Members' commits of over 20 KB | Before: done; every group usable | After |
|---|---|---|
| On time | 1.48; 6.5 s | 1.48; 6.2 s |
| Delayed by 4 s | 2.75; 7.7 s | 2.57; **9.1 s** |

With one revocation, the terms are short anyway. I infer that the phone's uploads for the large groups delay its downloads, which yield to a refresh.

## What bounds 3,000 groups

A checked run had the population and rates of `headline.toml` for 36 s, on 32 cores with a load average of 50. Its 15 revocations of 150 groups took 328 ms at the median and 393 at most. Two of 3,000 took **1.04 and 1.28 s**, against the goal of 0.7.

| Commits that started in each period of the faster one, ms | 0-200 | 200-400 | 400-600 | 600-800 | 800-1,000 |
|---|---|---|---|---|---|
| The sibling's: won; lost | 485; 1 | 643; 49 | 339; 77 | 190; 118 | 13; 34 |
| All other devices', with about 55 of ordinary traffic | 38; 12 | 429; 119 | 472; 313 | 319; 502 | 246; 418 |

A request takes 80 ms, and the last tenth of the groups waits 713 ms for its committer to start. The sibling alone would need 0.6 s of its uplink. All members run in one process, which was saturated, and half of their
commits lose to the sibling. So the bound is that process's CPU time. Delaying the invitations for small groups would save that work, but gained nothing in a prototype, and costs a term wherever the sibling is slow.

**A wrong guess.** Acknowledgements had taken 450 to 550 ms in another run, and I suspected the archive's syncs and [confirmations](archive-confirmation.md). Here they took 119 ms at the median, 21 after the seal.
Writing a chunk took 2.4 ms, confirming it 1.2 ms, and the checkpoint's entry 6.9 ms.

The same run at a load average of 100 to 300 got 5 cores instead of 13, and a directory's sync took 37 ms instead of 0.4. It had no violation, but **531 calls timed out, and revocations took 4.5 s (3,000 groups) and up to 10 s (150)**.
Its acknowledgements followed the seal by 1.2 s: the checkpoint's entry took 372 ms, the chunk 129 and its confirmation 47, and another entry then records the result. So a slow disk delays an acknowledgement by about 30 syncs.
The seal's entry could also be the checkpoint, which would save one of those entries. That was not tried.
