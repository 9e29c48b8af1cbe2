# Calls that touch every group

**Problem.** In 3,000 groups, `Recover` took 12 to 17 s, the rejoin after an eviction 19 s, and a cold phone 9 to 18 s until it could use every group.
Twenty concurrent removals among 5,000 members took 6.8 s. The goals were 4, 5 and 7 s, and one commit.

**Method.** The figures are [virtual time](../docs/virtual-time.md), so they have round trips and bytes and no computation. Each is one run. The groups are those of `BenchmarkManyGroups`,
on a link of 50 ms and 50 Mbit/s, and every request was counted by its kind. `TestOperationsForAllGroupsDownloadLittle` keeps a small version.

I expected the limit of 128 parallel calls to be the cause, since raising it had gained 40% in a prototype. **Most of the time was bytes that the device did not need.**

On real processes, in one run each at a load average of 100 to 300, `Recover` fell from 11.7 to 3.6 s, the rejoin from 13.8 to 9.3 s, and the cold phone from 9.8 to 5.9 s. The phone's runs were checked.
The rejoin's 3 s beyond its virtual time were not profiled.

## Recover

| Change, each in addition | Time | Requests for a group | Downloaded |
|---|---|---|---|
| None | 9.3 s | 3 | 22.6 MB |
| Skip the joins that the account's index has shown to precede the recovery | **3.3 s** | 2 | 11.6 MB |
| 512 parallel calls. Not kept: nothing bounds their bytes on a slow link | 2.7 s | 2 | 11.6 MB |

A colleague's Replacement was faster than the device, whose index then no longer showed that the first join was unusable. It downloaded that Welcome with its tree, failed, and synced the account's secrets.
The link needs 1.9 s for the rest, after 0.6 s of enrolment.

With no colleague online it takes **5.2 to 5.5 s**, of which the link needs 3.7. The device downloads a pruned tree for its resync, and then the whole tree and its own commit for the join.
Keeping that commit would save 4.3 MB (calculated). It was not built, because [an own commit takes effect through the log](device-commits.md).

## Rejoin

Each group took nine requests in sequence: the evicting commit, a check for a sibling's join, the GroupInfo, the external commit, the join, the messages, the deposit, its epoch's tree, and the commits that authenticate that tree.

| Change, each in addition | Time | Downloaded |
|---|---|---|
| None | 14.4 s | 45 MB |
| Use the join's tree, which its external commit authenticates, for the epoch before it | 11.4 s | 32 MB |
| Let more than 128 background tasks run | 6.3 s, with the first rule that bounded the bytes | 32 MB |
| End a fetch before the own commit (`end_sequence`) | 5.7 s with that rule, **6.1 s** with the chosen one | 28.5 MB |

The first change helps only the messages since the last commit before the rejoin. **The goal of 5 s is missed:** the link needs 4.6 s for those bytes, and the first group's seven round trips and the connection 0.7 s.

More tasks lengthen the queue behind which the application's calls wait. The last two columns are 1,200 groups at 120 ms and 8 Mbit/s, with a send every 100 ms.

| Limit on tasks | 50 Mbit/s | 8 Mbit/s | A send there: mean; maximum |
|---|---|---|---|
| 128, without `end_sequence` | 11.4 s | 16.5 s | 0.20; 0.54 s |
| 1,024, within the window's one second of bytes, without it | 5.9 s | 14.8 s | 0.72; 1.8 s |
| Three round trips of bytes, without it | 6.3 s | 15.1 s | 0.65; 1.5 s |
| Two round trips of calls | 7.4 s | 15.1 s | 0.23; 0.82 s |
| **Three round trips of calls** | 6.1 s | 14.4 s | 0.34; 0.93 s |
| Four | 5.7 s | 14.2 s | 0.50; 1.4 s |

The bound on bytes hardly shortened the queue. I infer that the mean size of eight calls falls after each run of small replies, and that the tasks which start then stay. A count of calls needs no size.

## A cold phone

A reduced `phones.toml` has 2,000 users with 30 messages a second (5,000 with 300 on real processes), and one sibling in 3,000 groups, at 120 ms and 8 Mbit/s. It heard done after 1.5 s, and then read 2,500 colleagues' commits at the link's rate. Each repeats the same Replacement.

| Option | Every group usable |
|---|---|
| None | 8.1 s |
| **The gateway compresses a frame with four or more such commits** | **6.5 s** |
| Download during the refresh | 15 to 19 s in a prototype on real processes, because a refreshing session gets notifications and then fetches each group. At best it saves 1 s here |
| Compress all pushes | Not built. Messages are ciphertext, and a size could reveal names beside an attacker's bytes |

A commit in a group of two falls from 2.0 to 1.0 KB. The rest is keys, signatures and ciphertexts, and other members' commits in large groups compress less.

## Concurrent removals

Edits already shared an epoch in the leader, but each call built and uploaded its own update path first. Twenty calls took 3 to 6 round trips and two or three epochs in a group of 22. They now take one of each.

| Option | Assessment |
|---|---|
| One batch in flight for each group | A call could wait for another's three epochs in a busy group, and then for its own |
| **A batch is open for 1 ms, and while another commit is being built** | Chosen. No call waits for a reply to another batch |
| Continue the shared commit until its last caller has gone | Needs a goroutine and a context of its own. Instead the others repeat their calls, and report an unknown outcome if those fail |

One invalid name makes each call of its batch commit separately, as before. Adds are not merged: they need no path, and twenty took 0.3 s.
