# Restoring an older backup removed a member of a newer one

**Found by** an independent model tester of the operator's tools.

**Symptom.** A user was removed and added again between two backups. After a restore of the older and then of the newer, that user was out.

**Cause.** The first rebuild removed the user's leaf. The ledger, and each device's own list, took that as a new removal with a later sequence.

**Fix.** Neither records it. The service knows that the membership had ended, and the commit's authenticated data tells the devices. A device of 0.2.0 still records it.

**Cost.** A mark in the authenticated data of a rebuild's commit.

**Test.** `TestRestoreOfAnOlderBackupRemovesNoMemberOfANewerOne` in `internal/e2e`.
