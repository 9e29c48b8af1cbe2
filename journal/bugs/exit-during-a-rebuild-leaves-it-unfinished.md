# An exit during a rebuild leaves it unfinished (open)

**Found by** CI, in the regression test of an earlier fix.

**Symptom.** After a restore, `korvel device sync` exits and the device opens again. 30 s later `ListMembers` still names a user whose removal the restore has repeated.
With three runs on each core, 5 of 48 failed, and 10 of 48 at 8812a3b. With less load, 14 of 14 passed at each commit.

**Cause.** Not traced. We suspect that the slower process exits after the rebuild's resync, which clears the stored `RepairTime`, so that nothing starts the rebuild again.

**Fix.** None was tried. The service accepts no message before the rebuild, and a `Send` performs it.

**Cost.** As an expected failure, the test no longer fails CI if the earlier fix regresses.

**Test.** `TestFaultRestartCancelsTheRebuildAfterARestore`, an expected failure that reproduces only at times.
