# A replaced machine that booted again stopped shards

**Found by** an independent model tester of durability.

**Symptom.** With two machines running as node 3, sends failed for 60 s although nodes 1 and 2 were intact.

**Cause.** Each handshake replaced the node's address, so one peer's connections reached different machines.

**Fix.** A data directory records the topology version at which it joined and how often its address has changed, and the handshake carries both. A node refuses a machine if it has heard a newer one with
that ID, at another address, in the last 30 s. Making the older machine exit for good would break two things: a disk restored from a copy must heal, and the old machine may hold
the last copy after its replacement is lost. The first version ignored changes of address, and another model tester
stopped a shard with a replacement that ran on a copy of the volume. Raising the version at each change of address then let an old machine with a new address back in.

Two replacements that start from one snapshot have equal numbers. Every peer then prefers the address in the topology, or else the one that sorts last, so all reach the same machine.

**Cost.** A field in the handshake and in `topology.json`. Going back to the older machine takes 30 s. Gateway-only nodes have no disk,
so two of those with one ID are still not told apart. Nor are two machines that advertise one address.

**Test.** `TestReplacedMachineIsRefusedWhileItsReplacementRuns` and `TestReplacedMachineIsRefusedBesideACopyOfItsDisk` in `internal/cluster`,
`TestPeersAgreeOnOneOfTwoMachinesWithEqualGenerations` in `internal/peer`, and `TestFaultTwoMachinesFromOneSnapshotStopShards`.
