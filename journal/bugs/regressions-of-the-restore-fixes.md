# Faults in the first fixes of restores

**Found by** an independent model tester of those fixes, before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A trial restore on a retired machine stopped production | Its address stays in `initial_members`, and any later restore counted as the successor | Only a direct dial to an address in the newest reachable topology counts. Two attempts blamed a lagging topology for failures that came from relayed dials | `TestRestoredClusterAtAFormerAddressStopsNoNode` |
| A device that restarted kept a removed user in `ListMembers` | The rebuild's task was only in memory | The short due time is stored again, and its commit checks for a rebuild | `TestRebuildForARemovedLeafSurvivesARestart` |
| `resume` took a shard's ledgers from before an earlier restore as complete | That restore had moved the shard, and each shard was judged alone | Heads name the latest incarnation that all shards have entered | `TestLedgersFromBeforeAnEarlierRestoreDoNotCount` |

Two more finds have their own entries: [a failed ledger blocks a rebuild](failed-ledger-blocks-a-rebuild.md), and
[the ledger of a copied machine counted](ledger-of-a-copied-machine-counts.md).

**Cost.** One more field in a ledger's head. No time was measured.
