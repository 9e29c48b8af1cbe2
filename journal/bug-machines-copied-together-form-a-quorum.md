# Two machines that were copied in one stop form a second quorum (open)

**Found by** an independent model tester of the verification epochs.

**Symptom.** Nodes 2 and 3 stop together and move by copies of their volumes. A laptop is revoked. Both former processes start again, without a reboot, and acknowledge its message.

**Cause**, by reading. Each former runtime directory matches its disk, and neither former copy has the other's new epoch. Node 1 has both, but it only refuses their connections.

**No fix was tried.** A refusal as a replaced machine could make a node distrust its disk. That would not help while node 1 is unreachable, where the two cannot be told from a restarted majority.

**Test.** `TestFaultMachinesCopiedTogetherFormASecondQuorum` is expected to fail.
