# EventRemoved was repeated

- **Found by** the history checker, in `TestHeldHistories/restores_and_recoveries`.
- **Symptom.** A device reported the same removal three times.
- **Cause.** The membership had ended at the sequence of its join. Each later call took that join for a missed one, marked the group as lost, and applied the removal again.
- **Fix.** Only an unusable join after the cursor makes a group lost.
- **Failed attempt.** A test that restored a backup from just after the join did not show it. The history's join was a rebuild's Welcome for an expelled leaf.
- **Cost.** None.
- **Test.** `TestRemovalAtTheSequenceOfTheJoinIsReportedOnce`.
