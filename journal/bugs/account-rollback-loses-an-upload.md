# Rolling back an account shard made offline siblings lose later messages

**Found by** an independent model tester of clients' histories.

**Symptom.** After an unsafe recovery of an account shard, 4 of 9 tablets got gaps in groups that had never been rolled back.

**Cause.** Those groups had used a Replacement whose upload the rollback had lost. Siblings derive its keys from that record. An ordinary KeyPackage had the same fault.

**Fix.** The ledger has the record of every upload, without the KeyPackages.

**Cost.** Each upload writes a ledger entry and waits for it. A group can still use a KeyPackage in the moment before the ledger has it.

**Test.** `TestRestoreKeepsTheRecordOfEachUpload` in `internal/account`.
