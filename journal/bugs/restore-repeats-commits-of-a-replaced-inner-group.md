# Devices processed the commits of a replaced inner group

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** An inner commit, a recovery and a link followed the backup. After the restore, the offline sibling got a gap for new messages.
- **Cause.** The ledger's replay repeats all lost inner commits. Devices skipped them only by epoch, which a recovery resets. Each device failed
  to process the old commit and resynced alone.
- **Fix.** After a restore, `applyInnerCommit` ignores a commit with another group ID. The `RESTORE` record still detects a device in the wrong group.
- **Cost.** None.
- **Test.** `TestFaultRestoreReplaysCommitsOfAReplacedInnerGroup`.
