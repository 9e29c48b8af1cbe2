# A recall of hundreds of devices

Delegation, which this entry mentions, was deleted in 0.3.0 ([replacement.md](replacement.md)).

## Problem

`recall.toml` revokes 400 users of one organization at once, which makes 40,000 leaves stale in about 12,800 groups (calculated). It took 13.1 s
on separate machines, with a goal of 5.

The first guess was a wait, because the nodes seemed to use 3 of 8 cores. That was a mean over 15 s, of the processes alone. In the first 6 s, two of
the three machines had 6.3 to 7 cores busy, their network tunnels included. Of 97,000 handshakes, 34,000 were commits that lost their epoch.

## Floor

| Work | Count | Each | Core-seconds |
|---|---|---|---|
| Verify a proposal's two signatures | 27,000 | 0.1 ms | 2.7 |
| Verify a commit's three | 12,800 | 0.15 ms | 1.9 |
| Read a cold member row for the seal, and a membership for the report, on three replicas | 240,000 | 0.015 ms | 3.6 |

The counts are calculated, and the costs come from profiles. Three nodes have about 11 cores beside their tunnels and the traffic, so that is 0.75 s. The siblings need 3.5 round
trips, 0.7 s. The floor is thus about 1.5 s, and for the seal 0.2 s after the administrator's 0.15 s of sign-in and TLS.

## What was tried

Each run had 3 nodes and 13 workers, and a measured phase cut to 15 or 24 s. A letter names one set of machines, and only runs of one set compare.
Every row includes those above it.

| Change | Set | Done, s | Lost commits | Proposals |
|---|---|---|---|---|
| None | A | 11.4 | 34,500 | 30,900 |
| Siblings start with proposals in groups of 10 or more, and the leader waits for the other stale leaves | A | 9.4 | 18,000 | 40,700 |
| A row cache in each replica; no second verification of a proposal or an administrator's token | A, first run | 12.0 | 19,000 | 47,700 |
| Pooled workers; turns that lengthen under load; a sibling commits instead of an invited member | B | 10.3 (first run), 8.5 | 6,200, 5,000 | 45,500, 43,200 |
| A collection outlasts the validation queue; replies with a turn pass that queue | C | 9.9 (first run), 7.1 | 5,200, 4,500 | 36,900, 36,200 |
| The `contended` flag, down to groups of 4; large groups and awaited ones are validated first | D | 7.8, 6.4, 5.0 | 2,000, 2,300, 1,700 | 39,100, 36,200, 35,900 |

The last three runs used seeds 6, 27 and 37. Their medians were 6.8, 4.8 and 4.2 s, their slowest lockouts 745, 813 and 467 ms, and their
slowest seals 738, 813 and 594 ms. The goals are missed. The nodes' processors are still the bound, at 60 to 80 core-seconds, and the profile is flat: applying takes a quarter,
garbage collection and validation a seventh each, and the rest is transport, waiting senders and the stolen devices' 13,000 refused authentications.

Only profiles separate the changes within a row. In the first 5 s of one run of each, before and after:

| Cost, core-seconds | Before | After | Change |
|---|---|---|---|
| Point reads of Pebble | 18.3 | 7.0 | Row cache |
| Verifying held proposals again | 2.2 | 0 | `SkipsProposalSignatures` |
| Growing, scanning and shrinking stacks | 7.6 | 4.5 | Pooled workers |

## Decisions

**Who knows that a group is contended?** A group's leader knows exactly, but only after the seals, and a sibling sends all its refreshes in one round trip,
before the last seal. So the account shard estimates it from the revocations that it has just seen in that organization. A wrong guess costs one proposal and one round trip.
The assumed 3,000 colleagues and the break-even of half a leaf were reasoned, not tuned. With 60 users instead of 400, one run on one machine took 1.9 s.

**Waiting is free for senders.** A group stays sealed until its last refresh. Absent users delay the others' `done` by one reservation term.
The first version made every delegation wait for the other stale leaves, which would have slowed a lone phone. Hence the flag.

**The row cache serves snapshots too.** Each row carries a version since which it has not changed, so no reader had to change. It replaced the accounts' own cache.

## Failures and wrong guesses

- **Timeouts made work.** Under load an invited member's commit took over 300 ms, so a second was invited, and then the sibling committed too.
- **The number of unanswered requests is no measure of delay.** It is near zero when the first proposal opens a collection, and then counts the waiting proposals themselves.
  Goroutine dumps showed 9,000 proposals in the validation queue while their collections expired. The age of the oldest queued task is what a collection needs.
- **The first run on a fresh virtual machine is slower.** `memmove` and `memclr` took 14% of it instead of 6%, which we attribute to first touches of guest memory. That made the row cache look like a loss.
  Sets C and D touched 4 and 8 GB on each machine first, and D still became faster with each run.
- **A seal that reads no member rows** would need an index of suspects in memory, in proportion to the stale leaves, and lazy checks in every reader. It was not built.

## One machine

The machine had 32 cores, other work that varied widely, and a saturated load generator. Every group was verified, with no violation. In the order of the runs:

| Build | Done, s | Slowest lockout, s | Failed or skipped calls |
|---|---|---|---|
| Before | 39.9 | 8.4 | 5 |
| After, at a load average of 210 | 34.6 | 11.9 | 0 |
| After | 11.0 | 3.6 | 0 |
| Before | 57.5 | 10.9 | 3,835 |
| After | 8.6 | 0.5 | 8,415, all skipped by the load generator |

The 400 siblings use about 11 cores for the ordinary traffic alone (28 ms a second each, measured with 60).

## One revocation of 3,000 groups

| Case | Nodes | Done, ms | Probe's acknowledgement p99 in that second, ms | Sends in sealed groups, p50 and p99 |
|---|---|---|---|---|
| `headline.toml` | 3 of 8 cores | 1,063, 866, 960, 800 | 180, 467, 541, 123 | 139 and 426 ms, of 275 |
| The same with `tree_fill = 0`, an earlier build, profiled at first | 3 of 8 cores | 3,040, 1,333, 1,283, 1,169 | 2,490, 242, 221, 176 | |
| `faults.toml` without faults, before awaited refreshes went first | 5 of 4 cores | 1,145, 1,298, 1,311 | 113, 254, 217 | 250 and 516 ms, of 556 |
| `faults.toml`, the account's leader killed after 0.5 s | 5 of 8 cores | 995, 1,085, 880, 877 | | |
| `faults.toml` without faults and with half its messages | One machine | At most 684 | 18 over all three | 84 ms, and at most 175, of 171 |
| `headline.toml` with `tree_fill = 0`, saturated load generator | One machine | 1,951, 1,898, 1,841, 2,079 | 39, 58, 176, 59 | 1.6 and 3.0 s, of 396 |

Between revocations the probe's p99 was 19 to 44 ms on the separate machines. In the traces of the first row, a log write took up to 164 ms while the largest commits arrived.
Later, three sends spent 235 to 423 ms between a gateway and a leader that needed under 17 ms, and no request of the revocation did. [revocation-latency.md](revocation-latency.md) has the causes.

In the unsaturated run on one machine, 1,705 first sends in a quiet group were refused for a commit that their sender lacked. They took 7.3 ms at the median,
against 4.8 ms for the other sends in quiet groups. That run has no network delay, which would add one round trip.
