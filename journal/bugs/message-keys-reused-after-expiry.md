# A sibling reused message keys after records had expired

**Found by** an independent model tester of the SDK.

**Symptom.** A tablet returned after three of its phone's messages had expired, in a group with no commit since. Its first three
`Send` calls succeeded, and every other device reported them as gaps.

**Cause.** Siblings share one sending ratchet, and learn its position from the log. After a gap within one epoch the device kept its
state, so it encrypted with generations that the receivers had deleted. The service looks for a collision only after the sender's cursor.

**Fix.** A fetch that skips records and keeps the state sets the stored `RepairTime`, so a commit precedes the next message.
Any member's commit clears it.

**Cost.** One commit in each group whose epoch has outlasted the retention period while the device was offline.

**After an upgrade.** A store of 0.2.0 that had already skipped such records still reused the keys, which was found by reading. That release left
no trace of the skip, so a commit precedes the first message in each epoch that it entered. Committing in all groups at the upgrade would
load the service for groups in which nobody sends.

**Tests.** `TestSendAfterExpiredSiblingMessagesUsesNewKeys`, `TestFaultUpgradedStoreReusesMessageKeys`.
