# A remounted ledger volume got no commit marks

**Found by** an independent model tester of the commit marks.

**Symptom.** After each ledger volume had failed and been mounted again, a rollback of the last second was not fenced, and a message was dropped with no gap.

**Cause.** The node created the file in the bare mount point. The mount then hid it, and neither its writes nor the check of the path failed.

**Fix.** The node opens the file again every second, and no longer tracks failures. That costs one `open` a second instead of one `stat`.

**Test.** `TestFaultRemountedLedgerVolumeGetsNoCommitMarks`.
