# A crash lost the audit entry of an undo

**Found by** models that examined release 0.2.0.

**Symptom.** If a leader failed between an undo and its audit entry, the log never had it. This was found by reading, and not reproduced on real processes.

**Cause.** The account wrote the entry from the group's reply, and a repeated undo finds nothing to do.

**Fix.** The group also reports the undo through its durable outbox. The account records whichever arrives first. The reply still does, so that the entry exists when the call returns.

**Cost.** One small row for each undo in a group.

**Tests.** `TestUndoIsReportedToTheOwnersAccountAcrossALeaderChange` in `internal/group/groupservice`, and `TestUndoHasOneAuditEntryFromItsReportOrItsReply` in `internal/account`.
