# The history checker excused more than the promises allow

**Found by** an independent model tester of the core, by reading `faulttest/history`.

**Symptom.** Histories with a lost write or a forbidden read could pass.

**Cause.** Rules were switched off for a whole history once it had a restore or a deactivation, and some excuses outlived their bugs.

**Fix.**

| Tolerance | Now |
|---|---|
| Any missing write of a deactivated user, and any hole after any deactivation | Only if no member is left who could fetch it |
| Any missing write between a backup and the end of its restore | Only if the group's next record has a later incarnation |
| A log with a hidden period was skipped silently | The part before it is checked, and the rest is counted |
| A later restore excused reads by non-members, and S6 was off | Only reads between a backup and its restore; of records, only by a user who may have lost a rejoin |
| B7, B9 and D7 after any restore | B7 takes the first `done` after the restore. B9 excuses a repeated removal until the rebuild, and D7 the rebuild's evictions |
| No audit rules after a restore | A replayed entry may get another cursor, `done` may repeat, and the last second's progress may be lost |
| `acknowledged` may turn false; gaps before a link, or for messages after a recovery; any error for the own user | Removed. A link that overlaps a restore may report older records as a gap |
| "Removed while evicted", and a reinstatement counted as an undone membership | They need the service's removal and a request, or an undone addition |

New rules: an evicted user rejoins, one `Send` arrives once, and each revocation is done at the end. `TestHeldEachRuleCanFail` violates each.

**Cost.** None: only tests changed.

**False alarms.** P3 failed for a device whose link a restore had interrupted, because nobody polled its revocation. The workload now does. Six more came from records that an undo hides:
a gap that ends in them, a write that O17 took for lost, a last reader whose removal a restore had repeated, a hidden rejoin, the tree of a hidden epoch, and an undone user who was added again before the list was read.

**A true alarm.** One history met the known issue of `TestFaultRebuildEvictsARecoveredUserWithoutKeyPackage`. The checker does not excuse it.

**Not done.** The workload has no undo with a time of theft, because the model knows no reinstatement. A write that is missing at the end of a log is still excused during an unsafe recovery of another shard.
