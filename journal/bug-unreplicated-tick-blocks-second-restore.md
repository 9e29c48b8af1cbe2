# A backup's unreplicated tick blocks a second restore (open)

- **Found by** CI, as one failure of `TestWatchRevocationReturnsAfterASecondRestore`. It did not recur in repeated runs.
- **Symptom.** With intact ledgers, `resume` refused: "no copy of incarnation 0 was found".
- **Cause**, by reading. The nodes stopped just after a backup, whose last tick had reached no copy. The restore of an older backup then covered
  the copies' position, so the newer backup seemed to come from a history that nobody had taken over.
- **Failed attempt.** Ignoring ticks after the replicated position let the ledgers of a trial restore hide a revocation, as
  `TestLedgersOfATrialRestoreHideNoRevocation` showed. The refusal is the safe answer, and stays.
- **Untried.** `backup create` could wait until the copies have its positions. The two tests that restore backups in this order now wait for that themselves.
