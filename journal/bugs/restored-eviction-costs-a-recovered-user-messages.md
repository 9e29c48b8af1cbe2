# A restored eviction costs a recovered user new messages (open)

**Found by** an independent model tester of the [fallback key](rebuild-evicts-a-recovered-user.md).

**Symptom.** Kofi is evicted in the backup. He recovers, rejoins and goes offline, and the backup is restored. The messages from the restore until his return are a gap.

**Cause,** by reading. The restored group has no leaf of Kofi, so its rebuild gives him no Welcome and needs no Remove proposal that could name his current escrow key.
Deposits go to the keys of the leaf that was evicted before his recovery, which no device has.

**Options.** None was implemented.

- The service names the current key in its list of recipients. A sender cannot verify that, so a compromised node could read every group with an evicted user.
- Senders remember the lost leaf. That fails for those who never saw it.
- The rebuild adds each evicted user from a KeyPackage. This could work, but is a protocol change that came too late for an independent test. The rebuilder must verify each eviction first,
  or the service could add anybody. It must know the evicted leaf's credential epoch, which evictions and attestations lack, to refuse a KeyPackage that a stolen device can open (I3).
  A user without a KeyPackage would still get the gap.

**Test.** The expected failure `TestFaultRestoreOfAnEvictionCostsARecoveredUserNewMessages` in `faulttest/history`.
