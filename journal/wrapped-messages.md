# Sending while seals overlap

## Problem
If revocations arrive faster than a sender's round trip, every current epoch is known to some revoked device, and no order of commits lets a message pass.
At round trips of 1 s, 136 of 330 sends timed out in `audit_stream`, and 49 in `shared_revocations`.

## Options
| Option | Verdict |
|---|---|
| Delay a seal, or only its report, until the waiting messages have passed | No new format. But the thief reads those messages, and any member could delay the main job by 10 s |
| The service keeps the key and releases it to surviving devices | Its disk and the stolen laptop would open the message, so P8 would hold only in its wording |
| The leader encrypts to the tree without the stale paths | Chosen |
| A horizon: only seals of earlier epochs block a message | Dropped. It adds no safety, since the leader sees every first attempt, and it needs the epoch in each stale leaf's row. A message waits for one commit instead, which keeps a single revocation free of wraps |
| A table in each message | The prototype doubled the bytes sent |
| A table beside the record, fetched by each device | A waiting sender would miss its pause while it fetches |
| The table in the first record, and its sequence in the others | Chosen. Segments, backups and retention need no change. It limits a table to 1,024 entries |

## Seals that need a repair
A message that passed such a seal would be a new gap for the thief's victims, so it waits. A deposit to the due recovery keys was rejected on paper: further keys become due within the sender's round trip,
so it bounds nothing, and it would cost forward secrecy.

## A refusal must be final
A copy of a refused request could be wrapped later in the same epoch, for example once an account shard answers. So the leader fences the epoch's wraps through the log before it refuses for such a reason.

## Wrong guess: without a due repair, every recipient has the epoch
That covers only the thief's commits. An independent model tester and a second reading found three more ways in which the stale user's own device lacks the epoch. In each, the wrap turned a message that used to wait into a gap.

| The thief | First rule | Why it failed |
|---|---|---|
| Hijacks the leaf by an Update or a KeyPackage | One surviving device must have reported the leaf | |
| Withholds an inner epoch from one sibling | Every surviving device must have | P7 is about each device |
| Approves a link with a false init secret | A linked device reports only after it has followed a commit | A transfer cannot be verified before that |

The cost: a user who has had a device offline since the leaf last changed still blocks messages until the refresh or eviction. A deposit for stale users would need no evidence, but the sender cannot know
the next stale user, and a deposit for all members would let the service and any former device read unnoticed.

## What the traces showed
`audit_stream` at round trips of 1 s, one run for each row. None had a failed call.

| Change | Slowest send in a sealed group |
|---|---|
| Wraps and holds | 40 s |
| A repair gets a hold at once, and a reported Replacement needs no new leaf | 27 s |

We expected thieves' commits to cause the repairs. They rarely win an epoch there. The cause was the Welcomes of Replacements that a later victim had been invited to commit.

## Results
Round trips of 1 s, one run of seed 1 each.

| | Failed calls, before; after | Revocation, median and maximum, before; after |
|---|---|---|
| `shared_revocations` | 49; 0 | 0.28 and 5.3 s; **1.2** and 3.6 s |
| `audit_stream` | 136; 0 | 6.0 and 11.3 s; 6.5 and 9.9 s |
| The same with a population built through the API, whose offline siblings have reported no leaf | Not run; 0 | 6.4 and 10.3 s |

Holds raise the median revocation in a continuous stream by about one round trip of the senders. Without the exclusion of stale leaves, the checker found 248 violations of P8 in `shared_thefts`.

## Members who cannot read a wrapped message

`TestFaultRevocationsBlockSendsThatCannotBeWrapped` has a member with the SDK of 0.3.0, and a revocation in each half of a round trip. That member reads only plain MLS, so a message needs an epoch
without every device that is sealed when it arrives. Its sender cannot know the last seal. Each way out gives up something: a later seal lets the reported thief read, a wrap gives that member a gap (P7),
and a later copy for it would depend on the sender's return. The sender waits instead.
