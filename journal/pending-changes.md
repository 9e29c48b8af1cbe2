# Pending changes and one scheduler

## Problem

An epoch accepts one commit. In 0.2.0 each Add or Remove needed an epoch of its own, so a group that was offered more than one in a round trip built a queue without
bound. After 140 revocations in shared groups of 230, 131 updates timed out. Turns, shared turns, late turns, a policy table for their classes and a ration of
pauses each compensated for one case ([contended-groups.md](contended-groups.md)).

## Options

The figures are from the design's model, with 9 changes a second and turnarounds of 0.5 to 1 s. Only the last policy was built.

| Policy | Slowest change | Slowest send |
|---|---|---|
| Ideal turns, one change in each | 667 s | 3.7 s |
| A commit must carry whatever is queued when it arrives | Livelock | 1.7 s |
| It carries the set that its turn was given | 1.0 s | Starves, since each Add or Remove closes the earlier epochs |
| That, and a pause of one round trip after a refused message | 2.9 s | 2.0 s |

A proposal by reference does not survive its epoch. So the author signs an Add or Remove apart from any epoch, and the holder of the turn commits it by value.
An Update cannot be carried that way, and is proposed again in each epoch. The leader does not require a turn's commit to carry its set, which another implementation
could not do. An author whom a commit has left out gets a turn of its own.

`group.Scheduler` holds the turns, the pause, the seal wait and the repair lease. It has no clock or lock, and scripts test it.

## Results

[The last section](#the-slowest-calls-of-040-in-virtual-time) has the figures. With equal round trips no call took more than three epochs. With round trips of 0.4, 1 and
2.5 s in one group, 3 of 100 updates took four or five: an update that misses a collection is in the next one. In six more seeds, 7 to 27 of the 492 calls of that case and
of one with only two devices took four or five, and none more.

The limit of three epochs does not hold during revocations, because each Replacement takes an epoch and goes first. In `shared_revocations`, 406 of 3,710 updates in the
two groups took 4 to 7 epochs, and 55 of 344 sends 4 to 13, counted from the caller's epoch. None took over 2.3 s.

## What starved after that

The fault test on separate machines had 4,777 failed calls, against 47 in 0.2.0. `shared_thefts` reproduced the kind in virtual time: about one theft a second in two
groups of 100, whose stolen devices also commit. Its slowest send took 18 to 38 s.

| Evidence | Cause | Change |
|---|---|---|
| No ordinary commit won for many seconds | A seal held them back for the expected refresh, and the group was nearly always sealed | Deleted. A Replacement has its invitation, and a refresh its turn |
| The same | One invitation followed another | After three epochs, ordinary commits race the invited member |
| A repair of 200 leaves waited 28 s | It queued behind returning users and updates | It takes the turn from them, for two epochs in succession |
| Many senders repaired the same few leaves | Small repairs took no lease | Each repair takes it |
| No eviction after 10 s | The leader's and the sender's clocks both restarted at a repair | Both run from the message's first seal |
| Turns expired unused | Each loser of the service's proposals got one. One long absence set a term to 5 s for good | Those commits only end the epoch. A term at most doubles |

These were measured only together: 6.1, 6.4 and 8.9 s for the slowest sealed send of three seeds. The next changes were measured with a round trip of 300 ms instead of 50,
and with 20 updates and 5 messages a second in each group. Each row adds to those above it.

| Change | Slowest send, seeds 1 and 2 | Slowest update |
|---|---|---|
| None | 41 s (seed 1) | 12 s |
| A repair has its own position in the queue, which the same device's update had been using. It ignores pauses, and takes fewer requests | 42, 39 s | 13, 20 s |
| A device's own Update proposal blocks no message. A member whose Update was committed needs no repair | 20, 22 s | 8, 17 s |
| A repair with a turn ignores an invitation that starts during it | 17, 17 s | 7, 14 s |

I expected the repair to be the whole cause, and the first of those changes gained nothing by itself. A device that updates its leaf in a busy group proposes again as soon as
an epoch starts. RFC 9420 has a member commit before it sends once it has observed a proposal, so that device never sent. Its message also asked for pauses, which delayed the
commit for which it waited. Two conforming remedies were rejected on paper: proposing in every other epoch halves both rates, and not proposing while a message waits gives
each such update an epoch of its own. The SDK deviates instead ([deviations](../docs/deviations.md#rfc-9420)).

The leader believes a sender's reported wait only as far as it has seen senders wait, and forgot that after 2 s without a request. A sender with a round trip of 2.5 s therefore
never reached the limit. That record now lasts as long as the limit. A lying sender gains little: it could already keep a group sealed by its own revocations.

One wrong classification was caught by a test: a turn's commit that carried an Add and a Remove looked like a repair, and so was offered nothing more.

## The deposit's round trips

Run 15 of [the fault test](fault-test.md) failed 9 sends of 7 devices, in three hot groups. They began in seconds 45 to 55. The attempts were kept for only one of those groups, with
one of the 9; the other 8 left only the log lines of their deposits. In the 60 s of that send, the group accepted messages in three periods, the longest of about 6 s.

| Period, in seconds | What that device's waiting sends did |
|---|---|
| 56.5 to 57 | `ESCROW_REQUIRED`, the deposit, `DUPLICATE_GENERATION`, and then `GROUP_SEALED`. Other senders were a few hundredths of a second faster, and 100 messages were accepted |
| 84 to 90 | `WRONG_EPOCH` after a repair of 37 leaves, and then no attempt for 6 s. Reads are not recorded; we infer a catch-up or a join on full links |
| 101.8 to 102.8 | Three of seven were accepted, two of them after `ESCROW_REQUIRED`. One attempt took 9.9 s. Three made no attempt until the next seal |

The code explains the last three, though the record cannot confirm it. A sender skipped `await_unseal` only if the device had already applied the previous reply's records. Otherwise it
asked again, perhaps for the whole next seal, and held the lock that a deposit also needed. In virtual time, the slowest sends repeated one sequence: `ESCROW_REQUIRED`, the deposit, and a
refusal because of the next seal.

- Senders that waited for one `await_unseal` reply share it, and deposits have their own lock.
- That reply and `WRONG_EPOCH` name the recipients. The list has the same conditions and read barrier as `ESCROW_REQUIRED`, and is used only for its own epoch (P8).
- The message is sent with the deposit. The leader holds it outside the log, and screens it again after each deposit of the group, for 2 s at most.

`shared_thefts` with a longer `DeviceLatency` and its own traffic, one run for each seed. The three changes were measured only together. No call failed, and no run had a violation.

| Round trip | Sends in sealed groups, seeds 1 to 3 | Before | After |
|---|---|---|---|
| 0.3 s | Median | 4.5, 5.1, 4.6 s | 4.5, 4.5, 4.7 s |
| 0.3 s | Maximum, of 79 to 114 | 14.2, 18.0, 11.9 s | 13.1, 13.3, 12.3 s |
| 1 s | Median | 28.8, 30.9, 13.6 s | 11.3, 17.3, 5.9 s |
| 1 s | Maximum, of 44 to 54 | 41.5, 40.0, 29.0 s | 27.8, 32.1, 29.8 s |

The gain is clear only at 1 s, and the maximum of seed 3 did not improve. A draft gave maxima of 12.6 and 9.6 s, and 34.6 and 26.5 s, for seeds 1 and 2. Its test found that an outdated
deposit did not wake its message, which then waited the full 2 s.

| Rejected on paper | Reason |
|---|---|
| Carry the deposit in the message's request | Each waiting message would repeat it, and its size limit, quota and check for P8 would need a second form |
| Deposit for the previous epoch's recipients without asking | One of them may have been revoked since (P8) |

## What remains

A message needs an interval between two seals (P8). That takes one round trip. A deposit adds one after the sender's own commit, whose reply names no recipients. A new join adds two, for
verifying the evictions; a sibling's message adds one, and a repair several. With a seal every second and a round trip of 1 s, most intervals are too short even for one. No eviction helps
there, so the limit of 15 s covers the wait for stale leaves and not those attempts, and `shared_thefts` exceeds it at that round trip.

## The slowest calls of 0.4.0 in virtual time

One group is offered ten commits and two messages in each round trip. The goal is three epochs for each call. Each row is one run.

| Round trips | Calls | Slowest Add or Remove | `UpdateLeaf` | `Send` | Most epochs |
|---|---|---|---|---|---|
| 0.1 s | 192 | 0.44 s | 0.54 s | 0.21 s | 3 |
| 2.5 s | 192 | 12.5 s | 18.6 s | 5.0 s | 3 |
| 0.4, 1 and 2.5 s | 300 | 15.0 s | 18.6 s | 7.5 s | 3 |
