# Added nodes got no replicas while a disk was low

**Found by** an independent model tester of storage.

**Symptom.** With one of three disks below its reserve, three added nodes had no replica after 40 s. Adding nodes is the obvious remedy for that state.

**Cause.** The planner rebalanced a shard only if all its nodes could receive replicas, which a `disk_full` node cannot.

**Fix.** The shard's nodes only have to report. A `disk_full` node is the first source. Balance is still by count.

**Cost.** A node with a low disk also takes part in moves, whose traffic was not measured.

**Test.** `TestPlannerMovesReplicasFromALowDiskToAddedNodes` in `internal/cluster`.
