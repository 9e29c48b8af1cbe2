# No receipt covered a device's undo

**Found by** a scenario of an independent model tester of the operator's tools, before receipts were released.

**Symptom.** A phone undid the thief's additions, and all volumes were rolled back. The phone's return fenced nothing, so the added user was a member again.

**Cause.** The reply to an undo had no receipt.

**Fix.** It has that of the account's shard, whose ledger has the undo's audit entry by then.

**Cost.** A receipt in the reply. No time was measured.

**Test.** `TestReplyToAnUndoHasAReceipt` in `internal/e2e`.
