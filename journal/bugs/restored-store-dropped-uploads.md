# A restored store dropped the KeyPackage uploads that it had skipped

**Found by** an independent model tester of the [epoch chain](older-backup-lost-messages.md).

**Symptom.** After 72 inner commits, a restored store had a gap in a group that the user had joined since the backup.

**Cause.** Until a sibling sends their epochs, the device kept only the latest 64 uploads. The Welcome's KeyPackage was in an earlier one.

**Fix.** It keeps 1,024, which is eight for each commit that the chain can hold. Some bound is necessary, since a stolen sibling can upload.

**Cost.** A larger account record while the device waits for the transfer.

**Test.** `TestFaultRestoredStoreDropsSkippedUploads`.
