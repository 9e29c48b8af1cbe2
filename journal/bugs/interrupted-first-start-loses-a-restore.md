# A power loss during the first start lost a restore

**Found by** the fault test of power losses during a restore, in 1 of 10 rounds. An independent model tester had predicted it from the code.

**Symptom.** No shard had a replica on any node, until the restore was repeated.

**Cause.** The topology names replica IDs that only the process that drew them may use. A node that restarted before it had created its replicas deleted its imported shards.

**Fix.** It creates them as unverified, like a disk after a reboot, so each first needs the state of all other voters. The replicas' log records now also precede their
states, because a state without one counts as an old disk.

**Cost.** After such a restart, a shard waits for all its voters.

**Test.** `TestRestoredClusterFormsAfterAnInterruptedFirstStart` in `internal/cluster`.
