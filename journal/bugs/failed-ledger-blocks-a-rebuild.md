# One failed ledger directory blocks the rebuild of a dead node (open)

**Found by** an independent model tester of the restore fixes.

**Symptom.** Node 1's ledger volume is full and node 3 dies. A spare node 4 does not replace it, and revocations wait until the operator repairs or empties the directory.

**Cause.** The voters change only once [a majority of ledgers has recorded them](outdated-ledger-counts-towards-the-majority.md).

**Why it stays.** The directories of nodes 1 and 3 are a majority that nobody can write. If nodes 2 and 4 acknowledged a revocation, a later `resume` from those
two directories would readmit the device. Two of three copies have failed, so waiting is the safe answer.

| Option, none of them built | Why not |
|---|---|
| Record on nodes 2 and 3 that node 1's copy does not count | It helps only if the ledger fails before the node dies. A later leader cannot ask the dead node what it stored, and the failed copy may have accepted an unconfirmed write. So it needs a second membership protocol in the Raft log |
| Use the heads' existing voter positions for that record | No new format, but the same log entries are needed. If node 3 led, its successor also hears only one ledger, and cannot rule out a rollback, so it serves nothing |
| Replace a node whose ledger has failed for `dead_node_timeout` | It shortens the period of risk only if a spare node runs before the second failure |
| Make `resume` need every voter's copy | It would be safe, but [no restore would then tolerate a lost node](ledger-of-a-copied-machine-counts.md) |
| Remove node 1 from the voters | The death of node 3 then stops messages too |
| Continue in memory or in the data directory | An acknowledged revocation would be in only one ledger |
| Release reserved space | It only delays the failure, and does nothing for write errors |

**Cost.** None: there is no fix.

**Test.** `TestFaultOneFailedLedgerBlocksTheRebuildOfADeadNode` is expected to fail.
