# A stolen approver's repair epochs and removals outlived its revocation

**Found by** an independent model tester of the fixes for devices.

**Symptom.** With a distant `unrepaired_epoch` or `unconfirmed_epoch`, the linked phone repaired a group without end. An invented removal
removed a colleague after the next restore.

**Cause.** Only the cursor of a transferred group was compared with the log.

**Fix.** Both epochs are limited to the group's, and removals beyond its head are dropped. One invented at an existing sequence cannot be
told from a real one.

**Cost.** None.

**Test.** `TestRevocationAfterLinkByStolenApprover`.
