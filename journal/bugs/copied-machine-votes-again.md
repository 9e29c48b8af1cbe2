# A machine whose volume was copied voted again and reversed a revocation

**Found by** an independent model tester of the ledger fixes.

**Symptom.** Node 3 moved by a copy of its volumes, and a revocation reached node 1 and the new machine. Node 2 and the former machine, which had not
rebooted, then elected a leader. The revoked device was active again.

**Cause.** Both copies have the same replica IDs, and each matches its own machine's high-water mark. Only the peers' memory told them apart.

**Fix.** Once all voters have answered, a verifying replica picks a higher *verification epoch*, and each voter syncs it to its log before the verification ends.
A learner gets the epochs from the leader before its promotion. Every Raft message carries the epoch that its sender has for the recipient, and a recipient with a lower one
becomes unverified before Raft sees the message. A former copy therefore neither gives nor receives a vote until all voters have verified it, which excludes the other copy.

| Rejected | Why |
|---|---|
| New replica IDs after a change of address | It rebuilds the node at each change, and misses two machines with one address |
| Storing the machines' generations | Copies of one snapshot have equal ones |
| Sending the epoch with the first poll | An abandoned machine that cannot be verified would stop the one that serves |

**Cost.** A second round trip and a sync on each voter for each verification. Three or four bytes in each Raft message to a replica that has been verified.
A replica keeps the epochs of removed members, about 30 bytes each.

**Tests.** `TestFaultReplacedMachineFormsAQuorumWithoutARevocation` and `TestFaultOutdatedSnapshotMachineReversesARevocation`.
