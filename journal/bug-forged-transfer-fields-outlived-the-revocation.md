# A stolen approver's repair epochs and removals outlived its revocation

**Found by** an independent model tester of the fixes for devices.

**Symptom.** With a distant `unrepaired_epoch` or `unconfirmed_epoch`, the linked phone repaired a group without end. An invented removal
removed a colleague after the next restore.

**Cause.** Only the cursor of a transferred group was compared with the log.

**Fix.** Both epochs are limited to the group's, and removals beyond its head are dropped. After a restore, one invented at an existing sequence cannot be
told from a lost one. So the new device asks the service at once, and drops a removal whose user has been a member ever since.
It keeps one that is dated before an earlier restore, or in a group that its user has left: neither can be checked, and dropping a real one would readmit a removed member (P9).

**Cost.** One request for each transferred group that has removals, or more for many. A link keeps only a group's newest 16,384.

**Test.** `TestRevocationAfterLinkByStolenApprover` and `TestLinkDropsARemovalThatTheLogContradicts`.
