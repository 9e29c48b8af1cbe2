# The sibling's scheduler

**Partly deleted in 0.3.0.** The state machine remains. Delegation, its pace and the order by size are gone ([replacement.md](replacement.md)).

## Problem

The refresh was a dispatcher goroutine, three semaphores and a dozen atomics, so no test could choose an interleaving. It also had no
state from which to choose between a commit and a delegation (`delegation.md`).

## Design

Package `deviceengine/refresh` takes events and returns actions, one for each attempt. Its tests are scripts and seeded random interleavings.

Groups go by descending size, so the slowest start first and a helper begins with the small ones.

A tree's shape is unknown until it is loaded. So an attempt carries a limit on ciphertexts: the device counts its copath up to that limit, and
delegates above it. With a round trip of 50 ms the limit starts at 237. It halves for each 32 ms by which the siblings are behind a pace of 280 µs a group.
Only time with unsent requests counts. [sibling-cpu.md](sibling-cpu.md) has the timeline, the roofline and the results.

## The first policy

Each figure is from one run. Separate machines had three nodes of 8 cores.

| Version | `headline`, 3,000 groups | 150 groups | `recall`, median and maximum |
|---|---|---|---|
| 169307f, separate machines | 1.12-1.32 s | 230-260 ms | 7.1, 11.5 s |
| First policy, separate machines | 1.27, 1.31 s | median 348, maximum 563 ms | 11.6, 20.1 s |
| First policy, one idle machine of 32 cores | 1.23 s; 2,184 delegated | 316, 588 ms; 40 delegated | 6.1, 11.3 s |

- **Counting every tree as blank.** The first policy did, on the reasoning that a needless delegation costs 100 ms and a needless commit seconds. Laptops then
  delegated two thirds of their groups. A delegation took 200 ms at the median and over 450 at the worst, against 80 for a commit, and done waits for the worst. Two siblings
  made 4,100 attempts for 3,000 groups, because neither sees the other's proposals in flight. In `zone-loss.toml` the nodes sent 222 MB/s instead of 166.
- **Replacing an overdue delegation by an own commit.** The commit often lost to the invited one. In a recall the service is the bottleneck, so every delegation
  was overdue: a user cancelled 50 to 70, and made 220 commits for 100 groups. This was removed; 60a10bd has it.
- **Signing ahead whenever the own leaf was unchanged.** The checker found two lost messages in `siblings.toml`. A test reproduces the inferred cause: another user's stolen device had left a malformed commit
  in the backlog, so the sibling could not replay to its new leaf. The service now refuses if any member has rejoined since the sibling's cursor.

With the first policy `phones.toml` took 2.9 s and, for 150 groups, at most 1.1 s on the idle machine, sealed after 0.65 s. On separate machines it took 3.3 and 2.7 s, where two committers
timed out in a group of 2,000. The stale sibling of `siblings.toml`, 20,000 commits behind, took 1.6 s.

## The second policy: a cost model

It estimated the CPU time for each byte, the rate of the send queue, how blank the trees were, the other siblings' share and the time of a delegation,
and it had a window of delegations that followed the committers' latency. e4f1990 has it.

Three pairs of `headline.toml`, each pair on its own 16 machines with seeds 820 to 822 and set-up through the API. Siblings shared their machines with
background devices. The second pair ran the new code first. The newer simulator's siblings use the durable inbox. Hosts stole up to 1.8 cores of a node.

| | 169307f | e6bded6 |
|---|---|---|
| 3,000 groups, median | 1.12; 1.28; 1.01 s | 1.17; 1.16; 1.42 s |
| 3,000 groups, maximum | 1.34; 1.48; 1.35 s | 1.35; 1.67; 1.59 s |
| 150 groups, maximum | 319; 272; 425 ms | 271; 321; 565 ms |
| Probe's acknowledgement p99 during revocations | 46; 46; 66 ms | 34; 39; 84 ms |
| Server cores | 4.6; 4.3; 4.8 | 4.5; 5.1; 5.7 |

Nothing was delegated there, and `phones.toml` took 9.2 and 11.0 s. Its rate of 140 groups a second fitted a delegation window at its minimum, which was our guess. A trace of
the scheduler's events showed another cause. The model judged a group with a waiting sender by itself, and one commit alone is faster than one delegation. But 150 such
groups arrived each second, and their commits filled the phone's link.

## A recall is bound by the leaders

With the cost model `recall.toml` took 23 s at the median and 28.6 s at most on separate machines, one of which lost a quarter of its CPU time to its host. Another node led 13 shards, and
used over 6 of its 8 cores while its gateway answered about 1,500 handshakes a second. No profile was taken. By the code, each group with a waiting sender called the account and read the row of
every stale user four times a second, and each waiter scanned those users at every wake-up. An inquiry now covers one working user, and a waiter reuses its list.

The gain is not known. One run on a machine with a load average of up to 270 took 21 and 26 s, with no violation. On separate machines 3bc8dce then took 13.1 s, on better hosts.

## The pace

One measured lag replaced the model's five estimates, its window and its second queue. A group with a waiting sender gets four times the limit. `phones.toml` then took 2.6 s.

The pace was chosen on `headline.toml` cut to 29 s, with four users of 3,000 groups on two machines of their own. Each cell is one run. The first two rows had the same machines and seed.
The third had others, and also the savings of CPU time in `sibling-cpu.md`.

| Time for each group | Done, s | Proposals of both siblings | With `tree_fill = 0` |
|---|---|---|---|
| 180 µs | 1.48, 1.41, 1.01, 1.41 | 1,800-3,000 | 1.51, 1.33, 1.41, 1.33 |
| No limit | 1.47, 1.37, 0.91, 1.63; again 1.01, 1.34, 0.97, 1.23 | 0 | |
| 280 µs, and 300 ms of allowance for a helper | 1.04, 0.94, 0.96, 0.94 | 70-180 | 1.27, 1.16, 1.14, 1.18 |

Three nodes and the simulated members complete about 2,500 delegations a second, and two laptops make 5,000 commits. So a faster pace only moves the queue.
Both siblings also delegated the same 1,100 to 2,300 groups, because neither sees the other's proposals in flight. That is the reason for the allowances.

The lag cannot tell a slow device from a machine that starves the committers too. On one overloaded host, 500 to 1,600 delegations of a revocation timed out before the device stopped making them.

## What a delegation costs the others

`go test ./internal/e2e -run xxx -bench RefreshCost -benchtime 1x`: 100 quiet groups of 111 members, half of them connected. Means for one group, ranges of two runs on a loaded machine.

| | Blank tree, commit | Delegation | Six filled paths, commit | Delegation |
|---|---|---|---|---|
| A bystander receives | 1,011 B | 1,575 B | 1,198 B | 1,761 B |
| Its CPU time | 0.40-0.46 ms | 0.56-0.59 ms | 0.38-0.40 ms | 0.48-0.51 ms |
| Its first send, with a round trip of 50 ms | 146 ms | 148-156 ms | 133-149 ms | 135-143 ms |
| Its second send | 61-62 ms | 60-62 ms | 64-67 ms | 64-66 ms |
| Another member's next commit | 6,525 B | 6,476-6,521 B | 2,680 B | 2,721-2,727 B |
| CPU time of the three nodes | 2.9-4.6 ms | 5.9-7.2 ms | 1.9-2.5 ms | 4.7-5.0 ms |

The first send pays for the held commit, whoever made it. The next commit does not grow, because the committer is a neighbor in the tree. With a random committer it grew by 12 to 23%.
