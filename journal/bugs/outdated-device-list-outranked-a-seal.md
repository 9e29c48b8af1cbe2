# An outdated device list replaced that of a later seal

**Found by** a model, in reading the code while it fixed [links during an eviction](link-missed-an-unreported-eviction.md).

**Symptom.** A device that was revoked while a repair's eviction was being committed stayed a recipient of deposits. The service releases none to a revoked device, so
reading them also took access to a node's data. The same list decides whose delayed writes a group refuses.

**Cause.** The commit read the user's devices, and then the shard's minimum revocation count. It stored the list under that count, and of two lists with one count the longer wins.

**Fix.** The leader reads the minimum before the devices, as it already did for the proposal.

**Cost.** None.

**Test.** `TestDeviceRevokedDuringTheCommitOfAnEvictionGetsNoDeposit`.
