# The former ledger directory of a moved node counted towards the majority

**Found by** an independent model tester of the restore fixes.

**Symptom.** Node 3 moved by a copy of its volumes. A revocation reached nodes 1 and 3, which were then lost. Node 2 and the former directory passed for a
majority, so `resume` readmitted the device.

**Cause.** Copies were matched by replica ID, which a copied volume keeps.

**Fix.** Each head records a position that every other voter's copy has reached, and `resume` does not count a copy that is behind that record. A store has a
random ID for each opening. When the leader sees a new one, it raises the position and updates the other copies at once. The IDs are not stored: they have no
order, so a copy that had merely restarted would have looked like a former one.

**Cost.** One tick and a few ledger writes for each shard after a node's start or a change of leader. One position for each voter in a head.

**Still open.** A node that has been down since before the move has no such record. With three replicas that takes a move without a reboot, such as of the ledger
volume alone, because a rebooted replica waits for all others. That node's directory and the former one are then byte for byte those of a cluster that stopped
before the move, so `resume` cannot tell. Acknowledgements could wait until the absent node has the record, but a store cannot tell its copy from a restart:
every restart beside a dead node would stop revocations, and the rebuild of that node too.

**Tests.** `TestFormerDirectoryOfAMovedLedgerDoesNotCount` in `internal/ledger`, and `TestFaultLedgerOfACopiedMachineHidesARevocation`.
`TestFaultLedgerMovedBesideADownNodeHidesARevocation` is expected to fail.
