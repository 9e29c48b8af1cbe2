# A restore without a ledger readmitted a removed evicted user

**Found by** a model that read the code. Its fixer reproduced it.

**Symptom.** Kofi was evicted, and a colleague removed him after the backup. After `resume --trust-ledger` on new machines, he rejoined and decrypted the colleague's next message.

**Cause.** Devices repeat the removals that they have seen, but remembered only those of leaves. An evicted user is removed by a cancellation in a commit's authenticated data.

**Fix.** They remember a cancellation too.

**Cost.** One key in the store for each such removal.

**Test.** `TestFaultRestoreReadmitsARemovedEvictedUser` in `faulttest/operator`.
