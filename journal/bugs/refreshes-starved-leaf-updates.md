# Refreshes starved leaf updates

**Found by** the model that measured `shared_revocations` with longer round trips, and by [the fault test](../fault-test.md).

**Symptom.** With two revocations a second in a group, no `UpdateLeaf` finished until they ended.

**Cause.** Several Updates need two round trips in one epoch: a collection, and the commit. A refresh needs one and has priority. After three Replacements, other
commits raced the invited member, which a collection always loses. A sibling's own refresh was not counted at all.

**Fix.** When a refresh passes a commit that has waited 10 s, the next refreshes wait for that commit, for 5 s at most. They then have priority for at least 10 s.
So a single revocation never waits, and a member who lies about its wait takes at most a third of the time.

| `shared_revocations`, seed 1, round trip of 1 s | Failed updates | Evictions | Slowest revocation |
|---|---|---|---|
| Before | 1,219 | 0 | 0.7 s |
| Refreshes wait | 0 | 41 | 5.2 s |
| That, and no user becomes overdue meanwhile | 713 | 0 | 5.7 s |
| That, and a seal ends a pause | 0 | 0 | 5.3 s |

The second row evicted users whose refreshes the leader itself had delayed. We infer that it only passed because a commit with an eviction ignores pauses: in the third, senders that
had lost many epochs asked for pauses of 5 s, which outlasted the suspension, in a group that was sealed again and could accept no message.

At first any commit that passed the queue started the wait. In [the fault test](../fault-test.md#the-whole-schedule-on-one-machine) two refreshes then waited over 5 s after an ordinary commit,
we infer for that reason. Only a refresh starts it now.

**Cost.** In a stream of revocations a refresh can take 5 s longer, and so can a waiting `Send`. With round trips of 0.3 s, failed updates fell from 472 to 0, and the slowest
sealed send rose from 5.3 to 8.7 s.

**Rejected on paper.** Letting the invited member carry the Updates needs the same two round trips, and a change of the protocol.

**Tests.** `TestRevocationsStarveNoLeafUpdate` (28 s before, 14 s after), `TestSealEndsAPause`, `TestNoUserBecomesOverdueWhileRefreshesAreSuspended` and four scheduler scripts.
