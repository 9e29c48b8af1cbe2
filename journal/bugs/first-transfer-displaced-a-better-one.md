# The first sibling's transfer displaced a better one

**Found by** an independent model tester of the [epoch chain](older-backup-lost-messages.md).

**Symptom.** After a rollback of the inner group, a late tablet had a gap if a laptop that never saw the lost history had answered the phone's resync.
A restored store likewise had a gap if a sibling without a chain answered first.

**Cause.** A transfer replaced the device's chain. The first transfer also ended both the device's wait and the other siblings' duty to answer.

**Fix.** Chains are merged. A sibling still answers if it serves a leaf of the resynced device that the transfer omits. The resynced device defers the epochs
of a transfer that has nothing for its leaf until its 5 s end. It cannot adopt them at once: the keyring keeps the first version of an epoch, and groups wait only for unknown epochs.

**Cost.** A second answer takes an inner commit. If none comes, the gap is reported up to 5 s later. Merged chains hold some epochs twice, and so reach less far.

**Tests.** `TestFaultTransferReplacesChainAfterRollback`, `TestRestoredStoreWaitsForASiblingWithAChain`.
