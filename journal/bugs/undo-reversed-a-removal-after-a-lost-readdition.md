# After a restore, an undo readmitted a user whom a colleague had removed

**Found by** a model developer, who followed a tester's suspicion that the ledger lacks some leaves.

**Symptom.** The thief removed Bob. Carol added him and removed him again, and the thief emptied the group. After a restore of an earlier backup, the undo let Bob rejoin.

**Cause.** The replay logs a removal only if it ends a membership. Bob's second membership was lost, so the thief's removal looked like his last. The last member's leave is logged in the same way.

**Fix.** An undo does not reinstate a user for whom the log has a lost addition of another origin after the thief's latest removal. This changes no log entry.

**Cost.** If the second removal was the thief's too, a member must add that user.

**Wrong guess.** The tester suspected that `recordRemovals` skips reports with `ClosedAttempt`. Such a report either repeats an earlier removal or belongs to a commit in which the user joins.
That commit ends the membership only if it leaves one leaf, with a pending leave. A Welcome leaves two. An external commit removes no other user's leaf, and a sole leaf's leave is never pending.

**Test.** `TestFaultUndoReversesARemovalAfterALostReaddition` in `faulttest/history`.
