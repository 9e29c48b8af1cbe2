# A restore hid the removals of an added user

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A restore lost a thief's addition and repeated the added user's removals. The list of changes omitted them, and also a leave of the thief that a colleague had committed.
- **Cause.** The ledger had only the change log entries of the removing command, so nothing led from the device to them.
- **Fix.** A removal's ledger entry includes the group's additions and leaves since its previous one. A replay logs those after the restored head as lost. A lost addition reverses no removal.
- **Rejected.** An entry for each addition. Every commit of the shard waits for the ledger's newest entry, so additions would stall it while the ledgers are unavailable.
- **Cost.** Such a removal reads and writes those entries once, for at most 16,384 users and one further commit.
- **Test.** `TestRestoreKeepsTheChangesBeforeARemoval`, `TestLostAdditionSupersedesNoRemoval`, `TestFaultRestoreHidesRemovalsOfALostAddition`.
