# The ledger of a former replica counted towards the majority

**Found by** an independent model tester of durability.

**Symptom.** A machine was replaced or drained, and a later revocation reached two nodes that were then lost. The old machine and the third node passed for a
majority, so `resume` readmitted the device.

**Cause.** Copies were matched by node ID. Also, the voters could change twice before any copy named the first change.

**Fix.** Heads name Raft replica IDs, which a replacement never shares. A leader changes the voters only once a majority of them have the present list in their
ledgers. Successive lists differ by one voter, so a majority of an outdated list includes a copy that names a later one. Requiring both majorities for each
acknowledgement instead would block a shard for ever if a drained node were switched off too early.

**Cost.** Each change of voters waits for a ledger write, and for up to 250 ms until the leader notices the previous one. A shard whose ledgers have
failed on a majority keeps its voters until they work again.

**Tests.** `TestLedgerOfAReplacedMachineDoesNotCount` in `internal/e2e`, `TestVotersAreRecordedOnlyOnAMajority` in `internal/ledger`, and
`TestVotersChangeOnlyOnceTheServiceHasRecordedThem` in `internal/cluster`.
