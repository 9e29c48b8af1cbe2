# A receipt fenced a cluster that was restored from a backup of 0.2.0

**Found by** an independent model tester of the operator's tools, before receipts were released.

**Symptom.** After an upgrade, one revocation and the restore of a backup from before the upgrade, the first device fenced all shards.

**Cause.** A replay marks the hashes of its positions as unknown, but did not for data without an origin. The receipts for those positions then looked lost.

**Fix.** Only a replay that 0.2.0 itself has proposed omits the mark.

**Cost.** None.

**Test.** `TestReplayOnDataOfRelease020LosesNoReceipt` in `internal/ledger`.
