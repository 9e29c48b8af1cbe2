# The sibling's scheduler

## Problem

The refresh was a dispatcher goroutine, three semaphores and a dozen atomics, so no test could choose an interleaving. It also had no
state from which to choose between a commit and a delegation (`delegation.md`).

## Design

Package `deviceengine/refresh` takes events and returns actions, one for each attempt. Its tests are scripts and seeded random interleavings.

Groups now go by descending size, where they went by ID, so the slowest start first and a helper begins with the small ones.

A tree's shape is unknown until it is loaded. So an attempt carries a limit on ciphertexts: the device counts its copath up to that limit, and
delegates above it. The limit is the highest with which the device's own commits end no later than delegating everything would. It follows the
measured CPU time for each byte, the rate of the send queue, how blank the trees were, the other siblings' share, and the time and success of
delegations. A delegation window follows the committers' latency, and the device commits in small groups while that is full.

## Roofline

| Case | Serial steps | Work | Sum |
|---|---|---|---|
| Laptops, 3,000 groups, commits | Report and last commit: 2 round trips and 3 log writes, 0.14 s | 7.2 MB over two uplinks, 0.58 s | 0.72 s |
| Laptop, 150 groups, commits | The same | 0.07 s | 0.21 s |
| Laptop, 150 groups, any delegated | The same, and the committer's reservation and commit, 0.25 s | 0.03 s | 0.28 s |
| Cold phone, 3,000 groups | TCP, TLS, WebSocket with Hello, authentication with report: 0.48 s. Last delegation 0.24 s | 2,200 proposals of 0.33 ms and 800 commits of 1.3 ms on 2 cores, 0.9 s; about 1.6 MB, 1.6 s | 2.3 s |

Opening the store takes 10 to 35 ms and overlaps the dial. The heads were requested after the authentication's response, which was a fifth round trip. They now
travel with the report: with 150 groups the first attempt starts at 525 ms instead of 598. With 3,000 it starts at 640 to 690 ms instead of 780; the gateway loads the user's groups meanwhile.

## What failed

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

## The present policy

These runs had a raised priority on a machine with a load average of 80 to 200.

| Workload | Result |
|---|---|
| `headline.toml` with half its users and messages, one run | 3,000 groups: 1.07 s, against 1.28 with the first policy. Six users of 150: median 234 and maximum 269 ms, against 322 and 375. Nothing delegated. Peak RSS 107 and 113 MB |
| `BenchmarkSeal`, p99 of 300 sends | 118, 121, 165 ms |
| `testdata/refresh.toml` with no traffic and almost nobody online, alternating | 894, 1,054, 1,530 ms, against 809, 858, 832 with 169307f |

The last row is a regression, of which 10 to 15 ms precede the acknowledgement. The guess was that a helper's small commits leave its uplink idle. Mixing the sizes up to 64 members
showed no gain above the noise (1,188, 1,537 and 909 ms, against 903 and 1,430), and was dropped. The cause was not found.

## A recall is bound by the leaders

With the present policy `recall.toml` took 23 s at the median and 28.6 s at most on separate machines, one of which lost a quarter of its CPU time to its host. Another node led 13 shards, and
used over 6 of its 8 cores while its gateway answered about 1,500 handshakes a second. No profile was taken. By the code, each group with a waiting sender called the account and read the row of
every stale user four times a second, and each waiter scanned those users at every wake-up. An inquiry now covers one working user, and a waiter reuses its list.

The gain is not known. One run on a machine with a load average of up to 270 took 21 and 26 s, with no violation.

## What a delegation costs the others

`go test ./mls -run xxx -bench 'Delegation$'`: 111 members, a random committer, means of 8 trees. The machine was overloaded, so only the ratios of the times count.

| Members who have committed | A bystander receives, commit and delegation | Its processing time | Mean next commit |
|---|---|---|---|
| None | 6,054 and 7,192 B | 2.1 times | 4,720 and 5,305 B |
| 6 | 2,907 and 3,901 B | 1.4 times | 2,331 and 2,864 B |
| All | 1,175 and 1,862 B | 1.9 times | 1,158 and 1,350 B |

## Memory

A sibling's live heap peaks at 20 to 32 MB, with the write queue as its largest part, and up to 13 MB of stacks belonged to about 1,200 goroutines. The queue now
holds 4 MB instead of 16, and the commits that others made are requested in batches after the refresh, with no goroutine for each group. Together, in two different runs of `siblings.toml`,
peak RSS went from 119-176 MB to 113-129. In `headline.toml` it is 130-150 MB. Each figure includes 51 MB of the simulator's executable. The two changes were not measured apart.

## The present policy on separate machines

Three pairs of `headline.toml`, 169307f against e6bded6, each pair on its own 16 machines with seeds 820 to 822 and set-up through the API.
The second pair ran the new code first. The newer simulator's siblings use the durable inbox. Hosts stole up to 1.8 cores of a node.

| | 169307f | e6bded6 |
|---|---|---|
| 3,000 groups, median | 1.12; 1.28; 1.01 s | 1.17; 1.16; 1.42 s |
| 3,000 groups, maximum | 1.34; 1.48; 1.35 s | 1.35; 1.67; 1.59 s |
| 150 groups, maximum | 319; 272; 425 ms | 271; 321; 565 ms |
| Probe's acknowledgement p99 during revocations | 46; 46; 66 ms | 34; 39; 84 ms |
| Server cores | 4.6; 4.3; 4.8 | 4.5; 5.1; 5.7 |

So revocation is no faster, and nothing was delegated. In two of the new runs a node judged itself slow during set-up and moved its work away.
In the one that we examined, it began the measured phase with 9 sessions.

The policy also lost most of the phone's gain: `phones.toml` took 9.2 s with 1,481 delegations, against 3.3 s and 2,019 with the first policy (one run each, other seeds).
It finished 973 groups in 7.7 s and the other 2,027 in 1.5 s. A rate of 140 a second fits a delegation window at its minimum of 64; we did not trace it.
`recall.toml` took 13.1 s, against 28.6 s before 3bc8dce on worse hosts.
