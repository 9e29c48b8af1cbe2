# The status was healthy while a majority of the ledgers had failed

**Found by** an independent model tester of the operator's tools.

**Symptom.** With two of three ledger volumes full, no revocation was acknowledged, and both health commands exited with 0.

**Cause.** Since a write error no longer ends the node, only a metric showed it.

**Fix.** The leader reports the nodes whose copies fail, or that it still waits for a majority, as the shard's wait reason.

**Cost.** None.

**Test.** `TestShardReportsAMajorityOfFailedCopies` in `internal/ledger`.
