# With three replicas, a reboot beside a down node stops a shard (open)

**Found by** the project's first random fault test.

**Symptom.** Node 3 is down and node 2 reboots. Nodes 1 and 2 are intact, but serve nothing until node 3 returns. After a power loss of all nodes, a shard
likewise waits for all its replicas. Nothing is lost.

**Cause.** A rebooted replica votes only once other voters have shown that its disk is current (I8), and one voter of three cannot.

**Why no fix is safe.** Compare two histories. In one, nodes 2 and 3 acknowledged a revocation while node 1 lagged, and node 2 then booted from an old disk. In
the other, that revocation never happened and node 2's disk is current. Nodes 1 and 2 have the same bytes in both. Serving in the second therefore reverses an
acknowledged revocation in the first (I8).

**Options considered.** A mark on the data or ledger volume is rolled back with the machine. The commit marks and ledger copies are also only lower bounds: a replica
acknowledges an entry before it writes either, so they can prove a disk old, but never current. A witness outside the shard would have to take part in every acknowledgement, which is
a further replica. Five replicas do tolerate this: `TestRandomRebootBesideALostDisk` and `TestQuorumReadmitsUnverifiableReplica` in `internal/cluster`.

**Cost.** None: there is no fix.

**Test.** `TestFaultRebootBesideADownNodeStopsShards` in `faulttest/storage` is expected to fail.
