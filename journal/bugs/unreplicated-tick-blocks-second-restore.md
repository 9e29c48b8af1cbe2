# A backup's unreplicated tick blocked a second restore

- **Found by** CI, as one failure of `TestWatchRevocationReturnsAfterASecondRestore`. It did not recur in repeated runs.
- **Symptom.** With intact ledgers, `resume` refused: "no copy of incarnation 0 was found".
- **Cause**, by reading. The nodes stopped just after a backup, whose last tick had reached no copy. The restore of an older backup then covered
  the copies' position, so the newer backup seemed to come from a history that nobody had taken over.
- **Failed attempt.** Ignoring ticks after the replicated position let the ledgers of a trial restore hide a revocation, as
  `TestLedgersOfATrialRestoreHideNoRevocation` showed. The refusal is the safe answer, and stays.
- **Fix.** A leader sends a backup no row until a majority of the copies have its position. The two tests no longer wait for that themselves.
- **Cost.** At most one ledger write for each shard. Without a majority of ledgers, each shard is exported after 10 s, with a warning in the node's log:
  that backup can meet the refusal, but is better than none.
- **Tests.** `TestBackupRepeatsAnExportUntilTheCopiesAreCurrent` in `internal/cluster`, and `TestWaitForCopiesCoversTheLatestTick` in `internal/ledger`.
