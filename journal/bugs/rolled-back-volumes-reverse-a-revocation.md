# A rollback of whole volumes reversed a revocation

**Found by** models that examined release 0.2.0.

**Symptom.** With the data and the ledgers rolled back together, the revoked device was served and a group forked.

**Cause.** Nothing outside those volumes knew of the lost history.

**Fix.** Devices and the follower present [receipts](../history-receipts.md), which fence all shards. The revoked device is still served until the first of them connects.

**Cost.** Receipts in replies, in stores and at each connection. A [device of a trial restore](device-of-a-trial-restore-fences-production.md) fences production.

**Test.** `TestReceiptFencesAClusterRolledBackWithItsLedgers` in `internal/e2e`.
