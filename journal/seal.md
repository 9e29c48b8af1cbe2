# Sealing groups

## Problem

Between a report and a group's refresh, colleagues kept encrypting to the stolen device's keys. With no sibling online that lasted for the
whole eviction delay of ten minutes. Only the lockout stood between the thief and those messages.

## Where the minimum lives

| Option | Verdict |
|---|---|
| A field of the member's row | A user whose Add is in flight has no row, and a group that is being created has no rows at all |
| A row for each user and group | Correct, but 3,000 permanent rows for one revocation, and rows for groups that may never exist |
| Seal only after the open join attempts are resolved | An extra round through two shards, on the path that must be fastest |
| One row for each user and *shard* | Chosen. Groups never change their shard, so it covers every later stale Add and creation. It costs one point read for each member that a commit changes |

A group counts its stale leaves in its own row, which a message reads from the cache anyway, and lists them in a table. Listing them in the
group's row was rejected by calculation: sealing 5,000 users of one group would rewrite about 300 MB.

## What the account stores

Marking each membership as sealed would take about 40 ms of the apply loop for 3,000 groups, at the 14 µs for a report in
`revocation-status.md`. A shard confirms all its groups at once, so the account stores the shards that have *not* confirmed: normally one
entry with an empty list. If a shard is slow, the others are recorded after 100 ms.

The sealer is not part of the revocation's worker, because that worker blocks on unavailable shards.

## Refusing before Raft

A refusal must be final, or the sender encrypts again and the log gets the text twice. A seal ends only with a commit that also closes all earlier
epochs. So a message that applied state refuses, and of which that state has no copy, can never be accepted. That holds on a
deposed leader too, so the check needs no read barrier.

The first plan was to read the state machine's cache under the replica's lock. That lock is held for a whole batch of commands, and requests arrive on
a connection's goroutine. The cache now has a mutex that Apply holds for one command. A request only tries it, and otherwise continues in a goroutine.

A refusal carries the records that the sender lacks. The reply to a send used to be delivered even after its session had ended, since it
held nothing but a sequence. With records that would break P6, so such a reply is now checked against the lease.

## Waiting

Holding the send itself in the leader would save the sender a round trip. But the gateway reads a send's latency as congestion, and each retry after
a timeout would show the service another ciphertext. So the refusal is immediate, and the sender waits in `await_unseal`. The refusal has already
told the account, so the extra round trip overlaps the sibling's.

Since 0.3.0 a seal holds back no commit ([pending-changes.md](pending-changes.md)). Before that, commits that remove a member were not held back for a working sibling, although they can cost it an epoch. A removal is as urgent as a
refresh, and a lost race still ends in a reservation.

The hourly budget counts the time for which a sender was really waiting, and goes into the member's row after each 6 s of that, so a new leader forgets less than that. Counting from the
report to done, in the account, was rejected: one revocation without a sibling would use up the budget in groups where nobody had waited.

Three members who each linked and revoked every 8 s blocked a sender for 207 s: each revocation counted as progress, and each member had a budget.
One message now waits 15 s in total.

| Option | Verdict |
|---|---|
| Fail the send after 15 s | The abusers still silence the group |
| Evict every stale leaf after 15 s | Evicts an honest user who was revoked a moment earlier |
| Measure the wait in the leader alone | In a busy group some sender always waits, although each message passes quickly |
| The sender reports its total, which the leader caps by what it has seen. After 10 s, each user gets a third of the remaining time, and at least 0.5 s | Chosen. Only more than four different users, each revoked just as the previous one is evicted, exceed the limit, by up to 0.75 s each |

## Measurements

`go test ./internal/e2e -run xxx -bench Seal -benchtime 1x -count 3 -group-counts 3000 -round-trip 50ms`, with three nodes on one machine
of 32 cores whose load average was above 100. The groups' rows were in the caches.

| Case | Three runs |
|---|---|
| Report until sealed is heard, with no added delay and no refresh | 27, 39, 24 ms |
| CPU time of the three nodes for that | 40, 50, 40 ms |
| The same over a round trip of 50 ms, during the refresh | 80, 75, 79 ms |
| p99 of 300 sends during that refresh | 214, 231, 215 ms |

The goal for the sender's wait is three round trips, 150 ms. The transport classed the urgent commit as an upload, and sent it after all queued refreshes. In three
alternating runs the p99 was 270, 226 and 231 ms with that fault and 183, 164 and 352 ms without it, at a load average of 190. A group whose refresh is already
queued in the transport is still not moved forward.

Revocations of absent users that followed each other in one group added up: a sender waited 24 s for five users with two devices each, revoked 3 s apart.
They now share one timeout. With twelve revocations 2 s apart, the sender used to wait for all, and the whole test now takes 7 s instead of 28.

`TestInterleavingsKeepPromises` now also searches seals against an Add, a creation and a second revocation. As a control, a shard that
ignores a seal for a user without a row is caught.
