# A revocation read as unsealed after a restore

**Found by** an independent model tester of clients' histories.

**Symptom.** For a moment after `resume`, a revocation from after the backup was neither sealed nor acknowledged. The device stayed locked out.

**Cause.** The replay creates a new status, and the leader recorded its progress only after the fence was lifted.

**Fix.** The step that lists the seals records both, because the shard opens only after they are applied. A join attempt that was open in the backup still delays the acknowledgement.

**Cost.** None.

**Test.** `TestReplayedRevocationStaysAcknowledgedAndSealed` in `internal/account`.
