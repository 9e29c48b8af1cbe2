# An upgraded device skipped inner commits while it asked for the escrow key

**Found by** an independent model tester of the clients.

**Symptom.** After the first `korvel device sync` of an upgraded store, the messages after a sibling's revocation were a gap. A sibling's `sync` also often sent no key.

**Cause.** The device asks by a resync, for which it marked its inner group as lost, and a lost device follows no commit. `Sync` waited for neither the resync nor the answer.

**Fix.** The device follows its siblings' commits until its own is accepted. `Sync` finishes the inner group's work.

**Cost.** `Sync` can take an inner commit longer, and 2.5 s on a device that owes a transfer and lacks the key.

**Test.** `TestFaultUpgradedDeviceSkipsInnerCommits`, `TestFaultSyncOmitsEscrowKeyTransfer`.
