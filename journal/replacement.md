# Who commits a refresh

## Problem

A commit and an Update proposal are bound to one epoch. In 0.2.0 the sibling therefore did work for every group, had to catch up in each first, and repeated it after a
lost race. Delegation, its pace, shared refreshes, update collection and the contention estimate all compensated for that, with two constants that were fitted to workloads.
3,000 groups still took 1.4 to 1.8 s on one machine, and 150 groups had become slower than in 0.1.0: 656 to 836 ms against 263 to 300.

## Options

| Option | The sibling | The group's log | State |
|---|---|---|---|
| Own commits | Catches up or resyncs, and uploads one path for each group | One commit | 0.1.0. Now the fallback, and `Hooks.DisableReplacement` |
| Delegated Updates | Uploads one proposal for each group, for its current epoch | A proposal and a commit | 0.2.0 ([delegation.md](delegation.md)). Deleted in 2810016 |
| Replacement | Uploads one KeyPackage. An invited member commits a Remove and an Add | One commit, which carries all revoked users of the group | `Hooks.DisableHedging`, and every report by an administrator |
| Replacement and hedges | Also sends one own commit to each group whose log it has, until a window of them has lost | The same, or the sibling's commit | **Chosen** for the device that reports |

Delegated Updates were deleted because they need the sibling to be current like an own commit, and an online member like a Replacement.
[Security](../docs/security.md#replacements) has the rules that make one KeyPackage safe for all groups.

## Results

One idle machine of 32 cores without AVX-512 IFMA ran each workload with `--derive-population`, and `summarize` read its `--measurements`. Versions alternated. No call failed.

| Workload | Shortened to |
|---|---|
| `headline` | 34 s: 2 users of 3,000 groups 8 s apart, then 10 of 150 groups 1 s apart |
| `phones` | 36 s, with the small accounts 1.5 s apart |
| `siblings` | 52 s, without the sibling that returns after 65 s |
| `recall` | 30 s |
| The slow link | `overload.toml` with 3,000 users, 60% online, messages of up to 200 B, and one user in 2,700 groups on one core, 280 ms and 3 Mbit/s. After set-up, `taskset` confines each node to one core |

| `headline`, three pairs | Delegated Updates (0.2.0) | Replacement with hedges |
|---|---|---|
| 3,000 groups | 2,030; 947; 975 ms | 1,631; 1,243; 989 ms |
| 150 groups: median | 334; 244; 238 ms | 480; 272; 267 ms |
| 150 groups: maximum | 874; 287; 281 ms | 2,178; 327; 316 ms |
| The probe's acknowledgement p50 | 17.4; 7.0; 7.0 ms | 17.4; 7.4; 7.0 ms |
| Server cores; memory | 6.5, 5.0, 5.1; 5.3-5.4 GB | 5.8, 5.3, 5.3; 4.3-4.4 GB |
| Commits that lost their epoch | 4,555; 1,596; 1,529 | 7,613; 6,561; 5,811 |

During the first pair the virtual processors waited over 320 s for the host's, and otherwise at most 3 s. In the 2,178 ms case the lockout alone took 1.2 s.
**The headline did not improve, and 150 groups are 30 ms slower.** We had assumed that 0.2.0 would repeat its 656 to 836 ms, but it does not with this shorter workload.

| One run each | Delegated Updates (0.2.0) | Replacement alone | With hedges |
|---|---|---|---|
| `phones`: 3,000 groups; 150 | | 2,037 and 1,961; 958 and 998 ms | 1,580; 1,052 ms |
| `siblings`: crashing; stale; racing | 771; 1,242; 743 ms | 1,203; 825; 840 ms | 1,200; 883; 942 ms |
| The same: 99% of the groups | 771; 1,226; 689 ms | 521; 625; 725 ms | 526; 620; 684 ms |
| `recall`: median; maximum | 14.4; 21.4 s | 18.4; 19.1 s | Does not apply |
| `recall`: commits that lost their epoch | 5,931 | 33,217 | |
| The slow link: 90% of the groups; done | 6.2; 7.4 s | | 5.2; 11.5 s |

The three mechanisms do not have one winner. Own commits are fastest for a small account on a good link, and cheapest for everybody else
([costs](secondary-figures.md#the-cost-of-a-replacement)). The Replacement wins for a stale sibling and a slow link. Delegated Updates were not worse in `headline`, in `recall` or on overloaded nodes.

The figures for `recall` and the slow link precede the changes under [Overload](#overload).

**The crashing sibling's last groups take 0.7 s longer than the 99th percentile.** They were not traced.

Runs with the checker found no violation: `headline`, `phones` and `siblings` with the Replacement alone, and `headline` and the slow link with hedges. On the shared machine at a load
average of about 200, `phones` and a `recall` of 150 users broke P3 with 61 to 65 s. Nodes lacked CPU there, and thousands of requests timed out.

## Hedges

A revocation is the maximum over its groups. With the Replacement alone, that is the slowest of 150 invited members. One who is late costs the invitation's term of 300 ms,
and one who has not committed since its process started first reserves generations, which is a round trip. Meanwhile the sibling's cores and link were idle, although 0.1.0 had
finished 150 groups with them in under 300 ms.

| Question | Choice | Reason |
|---|---|---|
| Who hedges? | Only the device that made the report | In a recall, 400 siblings would each take an epoch of their shared groups |
| Where? | Where it has the log. It never fetches or resyncs for a hedge | A stale sibling is slower than any member |
| In which order? | The smallest group first | Invitations start with the largest. The groups with no member online are small, so their commits start a round trip earlier |
| When does it stop? | A lost hedge keeps its slots of a window of 384, weighted by the group's size | That bounds the waste without an estimate of the link. On a slow link the window is lost within one round |
| What does a loser get? | A conflict with no records and no turn, like an invited commit | The winning commit is pushed anyway |

The window has the size of the one for downloads, and no other size was run. Three alternating runs of the shortened `headline`, with only this change:

| | Replacement alone | With hedges |
|---|---|---|
| 3,000 groups, the slower of 2 users | 1,518; 994; 1,049 ms | 898; 992; 940 ms |
| 150 groups, median of 10 users | 337; 331; 301 ms | 270; 273; 266 ms |
| 150 groups, maximum | 566; 540; 508 ms | 291; 555; 311 ms |
| Every group usable: 3,000; 150 (median) | 2.4-3.1 s; 455-534 ms | 1.9-2.1 s; 373-389 ms |
| Commits that lost their epoch, beside 16,700 accepted | 3,198; 2,294; 1,636 | 5,699; 5,487; 5,144 |
| Server cores | 5.0-5.8 | 5.1-5.3 |
| `phones`, one run: 3,000 groups; 150 (median, maximum) | 1,961; 847, 998 ms | 1,580; 888, 1,052 ms |

**Hedges double the lost commits, which we had set out to remove.** A loser is refused before its validation unless both arrive together, and a sibling's commit has no KeyPackage
and no Welcome, so the servers' CPU did not rise. The invited member's work is wasted. A phone with 150 groups loses about 40 ms.

Considered and not built:

- **The upload names the groups that the sibling takes**, so that no member is invited there. The sibling would have to know its link's speed in advance, and a wrong guess costs a term.
- **Hedges as paced uploads**, which every other request passes. That window starts small, and the 150 groups need their bytes within one round trip.
- **The Replacement in the report itself** would save a round trip. Its KeyPackage contains the credential that the report's reply issues.
- **A generation reserved at each start** would save an invitee's first round trip. The run has 6,300 devices and 6,500 reservations, and after its first a device keeps one
  generation in reserve. It would cost a replicated write for every process start, most of all when a zone's devices return.

## Overload

We suspected the hedges, the invited members' low priority in the simulator, and the account's leader. Counting each invitation and commit by its outcome showed other causes.
The counts are from 6 cores: a quarter of `recall`, and the slow link with 3,000 messages and 600 commits a second on nodes that share two cores.

| Evidence | Cause | Change |
|---|---|---|
| 10,158 calls to gateways timed out in the recall, and 1,479 on the slow link | After 200 ms a gateway counted as having no member, though it still pushed the invitation. The next gateway was asked, and then the sibling | That timeout grows with the invitation's term |
| 2,368 reports of unattended groups, with only 271 failed invitations | A repeated offer reported each group that had just been refreshed. We infer that the sibling fetched those commits, and that done waited behind them on its downlink | Only a restored group reports an unusable offer |
| 4,785 of 5,720 invitations expired | The term allowed 1 ms for each awaited answer, and overloaded nodes got a few hundred a second | 10 ms while answers keep arriving, up to 3 s. No other values were run |
| 6,586 of the siblings' commits lost | All revoked users of a group were told at once, and a first attempt carried no other Replacement | One sibling is invited, after one colleague or if there is none |

| Maximum of each run on 6 cores | The recall; lost commits | The slow link |
|---|---|---|
| Before | 15.9, 17.9 s; 7,322, 8,657 | 7.3 s |
| All four changes | 9.8, 9.3, 8.8 s; 2,045, 3,050, 2,037 | 4.0, 4.5, 3.7 s |
| Without the second | 9.0 s; 2,663 | 7.3 s |
| Without the third | 11.1, 9.1 s; 7,436, 5,910 | 7.3, 5.2 s |
| Without the fourth | 11.5, 8.3 s; 3,529, 1,296 | |
| Inviting a sibling before any colleague | 10.2 s; 1,211 | |

**The gain of inviting a sibling is within the range between runs.** It is kept because a group with no other member online then needs one commit instead of one for each user.
In those runs the sibling answered like any member. It now hands the invitation to its refresh scheduler, whose windows and resyncs bound its work: 10.5 s and 1,547 lost commits in one run.

On 32 cores, with versions alternating. `recall` ran for 24 s, `headline` for 28 and `phones` for 24. A star marks a run whose virtual processors waited over 100 s for the host's.

| | Before | After |
|---|---|---|
| The slow link: done | 14.7\*; 10.1; 10.0 s | 6.9\*; 4.2; 4.6 s |
| The same: every group usable | 35\*; 44; 45 s | **51\*; 49; 53 s** |
| `recall`: median | 30.3\*; 19.9; 20.4 s | 24.4\*; 12.1; 10.8 s |
| `recall`: maximum | 35.3\*; 21.8; 22.2 s | 27.0\*; 12.7; 17.5 s |
| `recall`: lost commits | 20,757\*; 35,156; 40,260 | 6,971\*; 4,352; 2,106 |
| `headline`: 3,000 groups | 1,965\*; 1,080; 1,027 ms | 1,101; 1,102; 986 ms |
| `headline`: 150 groups, maximum | 756\*; 378; 309 ms | 363; 376; 298 ms |
| `headline`: 3,000 groups, on the host of the next rows | 7,978\*, with 1,445 failed calls; 2,915\*; 968 ms | 3,611\*; 2,523\*; 1,071 ms |
| `phones`: 3,000 groups | Timed out\*; 5,935\*; 1,634 ms | 4,349\*; 1,669\*; 1,531 ms |
| `phones`: 150 groups, maximum | Timed out\*; 2,380\*; 1,056 ms | 3,574\*; 1,053\*; 1,181 ms |

The first five rows precede the rule that a gateway with an overdue invitation gets no other ([controllers.md](controllers.md)).

- **`recall` still misses 6 s.** Its traffic takes 25 of the 32 cores just before the report, 17 of them in the 400 siblings. The run of 17.5 s was not traced.
- **Groups become usable later on the slow link.** The sibling downloads every commit that a colleague has made. That took 3 ms each at 8 Mbit/s and 10 ms at 3 Mbit/s, or about
  the 3 KB that each has, so we infer that the link is the bound. A cold phone in `phones` needs 16 to 18 s in both versions.
- **`full_links` at `-size 0.34` evicted more.** Three seeds had 37, 16 and 0 evictions in 7,500 groups, against 2, 0 and 0. A waiting sender is invited only after the longer term, which may be the cause.
  The slowest revocations took 55 to 62 s, against 43 to 63, and one seed broke P3 in each version.

## Failures and wrong guesses

- **The first measurement of the Replacement alone was slower than 0.2.0's published one:** 1.2 to 2.5 s for 3,000 groups and up to 707 ms for 150, on a host that withheld CPU time.
  A fifth of the invitations timed out, after which a second member and the sibling both committed. The invitees were in a load generator that lagged by seconds.
  A simulated colleague is slower under load than a real one, and the hedges' gain includes that. Real colleagues have worse links than the simulated 50 ms.
- **Sends in sealed groups seemed to take 2.6 s.** In a trace the group was refreshed within 0.5 s, and the rest was the load generator's queue.
- **A device with a store verified the same KeyPackage in every group.** It had no `mls.Cache`, because its trees cannot be shared. It now caches the signatures that name no group.
  Verification was 9% of the siblings' CPU time in a recall, with AVX-512. The cache was not timed by itself.
- **Measuring `usable_ms` slowed `recall`.** Each of 400 siblings polled its groups every 5 ms, at a higher priority than the invited members. The check was 9% of their CPU time,
  and waking up about 25%. The interval now grows with the elapsed time. That corrects the measurement and is no gain of the product.
- **Two tests required at least one Replacement of eight**, and failed at a load average of 400, where every invitee missed its term. Their sibling now never commits, and they require all eight.
