# A restored eviction cost a recovered user new messages

**Found by** an independent model tester of the [fallback key](rebuild-evicts-a-recovered-user.md).

**Symptom.** Kofi is evicted in the backup. He recovers, rejoins and goes offline, and the backup is restored. The messages from the restore until his return are a gap.

**Cause,** by reading. The restored group has no leaf of Kofi, so its rebuild gives him no Welcome and needs no Remove proposal that could name his current escrow key.
Deposits go to the keys of the leaf that was evicted before his recovery, which no device has.

**Fix.** The rebuild ends with a [key update](../restored-evictions.md).

**Tests.** `TestFaultRestoreOfAnEvictionCostsARecoveredUserNewMessages` in `faulttest/history`, `TestRebuildEndsOnlyAfterTheKeyUpdatesOfRecoveredUsers` and
`TestKeyUpdateNeedsTheServicesSignatureAndAnEviction`.
