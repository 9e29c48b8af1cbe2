# A disk from before a restore never healed

**Found by** an independent model tester of storage, who rolled one node back to a copy from before the cluster's restore.

**Symptom.** The node stayed `suspect`, and in 0.2.0 logged no reason.

**Cause.** A restore creates a cluster with a new ID. The old `topology.json` has the old one, so every peer refused the node.

**Fix.** The runtime directory records the latest restored cluster in which the node has run. If the data directory is of an earlier one, and the seeds confirm that the
restored cluster is running, the node moves its data to `replaced-*` and joins as with an empty disk (`internal/cluster/exchanged_volume.go`).

**Rejected.** Joining any restored cluster that answers would move a production node into a trial restore. Acting on the record alone would empty all nodes
when an operator reverses a mistaken restore.

At first a reboot lost that record, so the ledger directory now keeps a copy.

**Limit.** A node that has lost both records exits with an error that names the restore, and the operator empties its data directory.

**Cost.** A record in the runtime and ledger directories. The replaced data takes disk space until the operator deletes it.

**Tests.** `TestDiskFromBeforeARestoreIsRebuilt` and `TestDiskFromBeforeARestoreIsRebuiltAfterAReboot` in `internal/cluster`, and
`TestFaultDiskFromBeforeARestoreNeedsTheOperatorAfterAReboot`.
