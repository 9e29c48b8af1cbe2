# A new cluster whose first start was interrupted never formed

- **Found by** a model, by reading, beside [the same bug of a restore](interrupted-first-start-loses-a-restore.md).
- **Symptom.** The cluster never formed. Killing all nodes within 20 ms of the first `topology.json` showed it in 3 of 3 runs.
- **Cause.** The topology names replica IDs that existed only in the memory of the processes that offered them. If a majority restarted before it had created its replicas, no shard had a quorum.
- **Fix.** An initial member lists its offered IDs in `offered-replica-ids.json` in the ledger directory, and deletes the list once its replicas have started. If the topology names
  the ID of an earlier process, the node creates that replica as unverified, so it first needs the state of every other voter (I8).
- **Rejected.** Recreating the founder's replicas whenever the topology has version 1: a quiet cluster keeps that version, so emptied disks would become voters again.
  A list in the data directory: a copy from before the first start would bring it back, without the replicas that the commit marks are compared with.
- **Cost.** Two synced writes at a node's first start.
- **Tests.** `TestFaultInterruptedFirstStart` in `faulttest/storage`, and `TestNewClusterFormsAfterAnInterruptedFirstStart` in `internal/cluster`.
