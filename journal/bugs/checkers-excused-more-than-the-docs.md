# The checkers excused more than the docs allow

**Found by** a second model reader of the checkers' changes. **Cause:** each excuse was written for one failed run, and not bounded by the promise.

| It excused | It now needs |
|---|---|
| SDK: one replacement for each device in any `Revoke` call | A call that was not refused, by a user who had a leaf in that group before the replacement, and before the call succeeded |
| SDK: a missing gap of a user removed while evicted, if that user ever called `LeaveGroup` there | A call that was not refused, and may lie between that membership's start and the removal |
| History: a gap in any earlier membership through an undone device | No addition of another origin since. An undo without a time of theft hides no more |
| History: `ErrNotMember` after any uncommitted leave, in a log with a hidden end | A leave that may follow the last readable record |

Some slack remains. The SDK's checker sees neither which device made a commit nor whether a sibling verified it, so it accepts a repair that was not needed.
It also takes a leave with an unknown outcome as applied. The history checker does so too, and ignores that a revocation can cancel a hidden leave.

**Cost.** None: only tests changed.

**Test.** `TestCheckerTracesTheEarlierMembershipsOfAnUndoneUser` fails without the third row. The other rows have no test that fails without them.
