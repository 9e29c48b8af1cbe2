# Faults in the first fixes of restores

**Found by** an independent model tester of those fixes, before their release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A trial restore on a retired machine stopped production | Its address stays in `initial_members`, and any later restore counted as the successor | Only a direct dial to an address in the newest reachable topology counts. Two attempts blamed a lagging topology for failures that came from relayed dials | `TestRestoredClusterAtAFormerAddressStopsNoNode` |
| A device that restarted kept a removed user in `ListMembers` | The rebuild's task was only in memory | The short due time is stored again, and its commit checks for a rebuild | `TestRebuildForARemovedLeafSurvivesARestart` |
| `resume` took a shard's ledgers from before an earlier restore as complete | That restore had moved the shard, and each shard was judged alone | Heads name the latest incarnation that all shards have entered | `TestLedgersFromBeforeAnEarlierRestoreDoNotCount` |

Two finds remain, each with a fault test that is expected to fail.

- With one failed ledger directory, a dead node is not rebuilt. Allowing it would let those two copies later pass for a majority that lacks revocations.
  The status now names a single failed directory.
- A machine whose volumes were copied to its successor has the same replica ID, so its old ledger counts. A random ID for each opening of a store, recorded by
  the other voters, should tell them apart. That is untried.
