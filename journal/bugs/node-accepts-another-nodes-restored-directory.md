# A node accepted another node's restored data directory

**Found by** an independent model tester of the operator's tools.

**Symptom.** Node 5 started on a copy of node 1's restored directory. Groups of the backup vanished while the status was healthy.

**Cause.** The node founded the shards that the copy lacked as empty voters.

**Fix.** It refuses to start unless each of its initial shards was imported. Unlike a node ID in the import, that also covers directories that 0.2.0 has restored.

**Cost.** None.

**Test.** `TestNodeRefusesTheRestoredShardsOfAnother` in `internal/cluster`.
