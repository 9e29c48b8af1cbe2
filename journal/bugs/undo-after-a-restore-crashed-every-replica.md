# An undo after a restore crashed every replica

- **Found by** an independent model tester of the core.
- **Symptom.** Each node of the group's shard panicked in `Apply`, and again after each restart. In a similar history, the undo readmitted the thief's accomplice.
- **Cause.** The restore repeated the log entry of a removal whose addition it had lost. The undo reinstated that user, who had no member row, or only that of an earlier membership.
- **Fix.** A user without a row is not undoable, and `Apply` skips one, so a command that is already in a log applies. The ledger's
  [preceding additions](restore-hid-the-removals-of-an-added-user.md) identify the accomplice. Ledger entries from before rules version 4 lack them.
- **Cost.** A user without a row needs an add. The ledger's entries also list those additions.
- **Test.** `TestUndoReinstatesNoUserWhoseAdditionIsLost`, `TestLoggedReinstatementOfAnUnknownUserApplies`, `TestFaultUndoAfterARestoreCrashesEveryReplica`, `TestFaultUndoAfterARestoreReadmitsARemovedUser`.
