# Two machines that were copied in one stop formed a second quorum

**Found by** an independent model tester of the verification epochs.

**Symptom.** Nodes 2 and 3 stopped together and moved by copies of their volumes. A laptop was revoked. Both former processes started again, without a reboot, and acknowledged its message.

**Cause.** Each former runtime directory matches its disk, and neither former copy has the other's new [epoch](copied-machine-votes-again.md). Node 1 has both, but
only Raft messages carried them, and it refuses the former machines' connections.

**Fix.** A restarted replica asks every other voter for its own epoch, and starts no election until all have answered or 3 s have passed. A leader asks each silent voter
every 2 s. A higher epoch makes the replica unverified, on disk. The query uses a lane on which peers do not compare machines. Verification still needs an accepted machine.

| Rejected | Why |
|---|---|
| Distrust the disk at a peer's refusal | An abandoned machine with a higher generation also causes refusals. The serving one would then need every voter, so a shard with one node down would stay stopped |
| Answer all inspections of a refused machine | It could verify itself, which stops the serving one |

**Cost.** One more connection between nodes, until it is idle. If a majority restarts beside a paused or cut-off node, its election takes up to 3 s longer.

**What cannot be fixed.** Let the former processes reach no other node. Compare a run in which nothing was copied: node 1 dies, and nodes 2 and 3 restart.
Their disks, runtime directories and received messages are the same in both runs, because a copy leaves no trace on its source. O1 and O3 require them to serve in the
second run, so they serve in the first. Waiting for the third node after each restart of a majority would give that up, and still miss a copy of all three nodes, or of two that keep running.
The new machines cannot refuse either: they see a reboot with new addresses.

**Beside a drained node.** Another model tester drained node 1 after the move. It then had no replica and no epoch, so it did not object. Naming the shard's present nodes would not help, because the former
copies lack their addresses. So a node without the replica asks the shard's present nodes itself, and answers with their voters' epochs and membership. Later members may lack the former copy's epoch,
so a replica also stops once all the members that it knows have been replaced. Stopping every removed replica could take a needed vote from members that have not yet learned of the removal.
A drained node that is stopped leaves the case above.

**Tests.** `TestFaultMachinesCopiedTogetherFormASecondQuorum`, `TestFaultSecondQuorumOutlastsAPartition`, `TestFaultFormerMachinesFormAQuorumBesideADrainedNode`, and
`TestRemovedReplicaStopsOnlyIfAllItsMembersAreReplaced` in `internal/shard/rafthost`. `TestFaultIsolatedFormerMachinesFormASecondQuorum` failed until replicas needed a [witness](../witness.md).
