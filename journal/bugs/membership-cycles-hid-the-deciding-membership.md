# Eight additions and removals made an undo readmit a removed user

**Found by** an independent model tester, who reviewed the fix of [undone readditions](undone-readdition-hid-a-removal.md).

**Symptom.** A colleague removed Bob, or an undo removed the accomplice. The thief added and removed that user 8 times, and emptied the group. The undo let the user rejoin.

**Cause.** `isRemovalSuperseded` read only the 8 memberships in the user's row, which were all the thief's. That fix had made the colleague's case depend on them too.

**Fix.** It continues in the archived versions of the row. Those are written after the trace's first entry, so they outlast it.

**Cost.** One scan of the group's archived rows for each such user.

**Tests.** `TestFaultMembershipCyclesHideAColleaguesRemoval` and `TestFaultMembershipCyclesHideAnUndoneAddition` in `faulttest/history`.
