# `backup ledger --follow` stopped at a restore

**Found by** models that examined release 0.2.0.

**Symptom.** The copy got no later entry, so a second restore from it readmitted a revoked device.

**Cause.** A restore creates a cluster with another ID, which refuses the old connection.

**Fix.** After a failed copy, the follower tries a new connection.

**Cost.** A new connection after a failed copy.

**Test.** `TestFollowerContinuesAcrossARestore` in `internal/e2e`.
