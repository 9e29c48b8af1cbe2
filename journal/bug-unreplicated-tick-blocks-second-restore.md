# A backup's unreplicated tick blocked a second restore

- **Found by** CI, as an intermittent failure of `TestWatchRevocationReturnsAfterASecondRestore`.
- **Symptom.** With intact ledgers, `resume` refused: "no copy of incarnation 0 was found".
- **Cause**, by reading. The nodes stopped just after a backup, whose last tick had reached no copy. The restore of an older backup then covered
  the copies' position, and the newer backup seemed to come from a history that nobody had taken over.
- **Fix.** A later incarnation must cover the backup's last entry and its replicated position, but not later ticks.
- **Cost.** The ledgers of a trial restore pass for the newest history of the same backup, as before, and now also of one that is a tick newer.
- **Test.** `TestLaterIncarnationNeedNotCoverAnUnreplicatedTick`.
