# A stolen approver's repair epochs and removals outlived its revocation

**Found by** an independent model tester of the fixes for devices.

**Symptom.** With a distant `unrepaired_epoch` or `unconfirmed_epoch`, the linked phone repaired a group without end. An invented removal
removed a colleague after the next restore.

**Cause.** Only the cursor of a transferred group was compared with the log.

**Fix.** Both epochs are limited to the group's, and removals beyond its head are dropped. After a restore, one invented at an existing sequence cannot be
told from a lost one. So the new device asks the service at once, and drops a removal whose user has been a member ever since.
The first fix kept a removal that was dated before an earlier restore, since that restore might have lost it. A thief could choose such a date. The approver now repeats lost
removals before and after the link, and the new device keeps one only if a restore has followed the link's credential.
It also drops the removals of a group that its user has left, which it cannot check. If the user is added again, the device knows as little as any new member.

A model tester suspected that a restore of only a group shard defeats the comparison with the credential. It does not: `resume` moves every account shard to the new incarnation first.

**Cost.** One request for each transferred group that has removals, or more for many. A link keeps only a group's newest 16,384. A restore between the export and the link's commit leaves its lost removals to the approver.

**Tests.** `TestRevocationAfterLinkByStolenApprover`, `TestLinkDropsARemovalThatTheLogContradicts`, `TestLinkDropsTheRemovalsOfAGroupThatTheUserHasLeft`,
`TestLinkDropsAnInventedRemovalAfterARestoreOfOnlyTheGroupShard`, `TestApproveLinkRepeatsALostRemoval`, `TestFaultForgedTransferFieldsOutliveRevocation`.
