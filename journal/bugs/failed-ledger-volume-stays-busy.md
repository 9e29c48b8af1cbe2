# A failed ledger volume could not be unmounted

**Found by** an independent model tester of the ledger fixes.

**Symptom.** After the ledger's file system had shut down, `umount` returned `EBUSY` until the node stopped.

**Cause.** [`commit-marks`](rollback-of-the-last-second.md) was opened once and never closed.

**Fix.** Each second, the node closes and reopens the file if a write has failed or its path is gone.

**Cost.** One `stat` a second.

**Test.** `TestFaultFailedLedgerVolumeCannotBeUnmounted`.
