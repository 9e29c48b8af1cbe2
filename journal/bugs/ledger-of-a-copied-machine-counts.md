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

Those two directories must therefore be refused also after a plain stop, or the revocation must not be acknowledged also after a plain restart. So each fix gives up
a `resume` from a majority, or revocations on a majority:

| Option | Result |
|---|---|
| `resume` needs the copy of every voter | Built, not kept. The restore tests of `internal/e2e` passed, and the one of `internal/ledger` that expects a majority to suffice failed. After the loss of any one node, every restore and unsafe recovery would need `--trust-ledger`, which readmits the same device and also ignores receipts |
| Bind a store to its directory's inode | Not built. A snapshot of the volume keeps the inode, and intact ledgers that are copied off a dead machine would stop counting |
| Both other copies record that an absent one does not count, until it returns | Not built. If it returns while one of them is down, revocations wait although a majority runs |

**Tests.** `TestFormerDirectoryOfAMovedLedgerDoesNotCount` in `internal/ledger`, and `TestFaultLedgerOfACopiedMachineHidesARevocation`.
`TestFaultLedgerMovedBesideADownNodeHidesARevocation` is expected to fail.
