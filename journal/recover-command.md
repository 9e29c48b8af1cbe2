# One recovery, from the archive alone

**Problem.** With [chunks beside the ledgers](archive-chunks.md), every acknowledged entry was in two kinds of place. `resume` still had to choose among ledger directories, and each rule for
that choice had a hole: a moved directory, a trial's, a former machine's. A restore took three commands, and on new machines always `--trust-ledger`. A failed ledger volume blocked revocations and rebuilds.

**Decision.** Only the archive can show that a ledger is complete. Ledger replication is deleted, and `korvel recover` does everything. [The manual](../docs/restore.md) has the procedure.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose chain is it? | One chain for each shard of a deployment. Its head names an owner: the cluster, and the number of forced recoveries. Anyone else fences itself and writes nothing | A chain for each cluster, with successor names. A running predecessor erased the name, a 0.3.0 backup named no chain, and empty volumes had a chain of their own and served |
| Is a start chunk's term enough to depose? | No, hence the owner | A former quorum learns that term, elects a leader above it, and overwrites the chain. The model has the trace |
| How does a superseded shard stop? | Its leader commits the fence | Distrusting the leader's disk, as for a later epoch. By reading: the other two verify it again, and each new leader serves until its first listing |
| What marks a clone? | The origin with which its nodes were loaded, so it has private chains from its first start | A flag at the resume, stored in the topology. A node with an older topology would use production's chain. A key in `node.toml` can be forgotten on one node |
| An undeclared trial | With production's archive it is a recovery. With another one it is refused | Probing whether production is alive: an operator who cannot reach the old site must still be able to depose it |
| One command on empty machines | They form no cluster while the archive has a history. The command sends all of them one recovery point, and each process loads it and starts again | Let them form a fenced cluster and replace each shard in it. Only one replica would load, and the old quorum must be taken apart |
| A backup directory | Still loaded on each stopped node | Like the archive. The archive of a 0.3.0 cluster is empty, so the nodes would serve as a new cluster until the command arrives |
| Disks older than the archive | The forced recovery of a lost quorum, from the archive's log if that is later | Verifying all three disks and marking the ledgers, as before. That needed the ledger directories, and discarded messages that the archive had |
| Ledgers of 0.3.0 | They supply entries, and always need `--new-archive` or `--revoke-all-devices` | Keeping the majority rule for them: about 300 lines, with the known hole of a moved directory |
| Branches | The merge stays, for data that has entries which the archive lacks | Refusing them. Old log entries need the command anyway, and the only alternative is to revoke every device |
| A damaged head | A recovery reads past it, and records the loss in its start chunk | "Delete it", as for a running cluster. After a total loss that would hide a lost revocation |
| A log receipt has fenced the cluster | The recovery needs a flag | Trusting the archive, since only the last second should be lost. That receipt cannot show whether the archive was rolled back too, and no other is checked behind the fence |

**An idle shard on an old snapshot** matches the archive, started, and so fenced the right volumes. A node's replicas share one volume. So a shard without an intact voter now waits until the node's other
replicas have been compared, and stays fenced if one is older. That adds one more round of polls to a start after a power loss.

## Commit marks stay

The plan was to delete them once every device holds log receipts. Nodes still admit the SDK of 0.3.0, which has none. After a rollback of the last second, such a device would keep its cursor,
skip the records that reuse those sequences, and report no gap. With marks that needs the ledger volumes to be rolled back too. Even among newer devices, a receipt helps only once its holder connects.
So `ledger_directory` stays, for the marks and for the first start after an upgrade.

The marks had a hole of their own: with all ledger volumes failed or slow, a leader answered without one. It now asks the archive for a head that names the entry, which verification already compares.

## What no change here can fix

| Limit | Why | The alternative's cost |
|---|---|---|
| Sequences are reused if the archive and all mark volumes miss an entry, and the data is then rolled back | The restarted nodes see exactly the state of a run in which that entry never existed | Refusing messages whenever both are unavailable. Or a new incarnation after every power loss, which rebuilds every group |
| Replaced nodes serve while they reach neither the archive nor a successor | They see exactly an outage of the archive | A lease from the archive, so its outage would stop all messages and lockouts |
| The archive is lost or rolled back with all nodes | No record of the revocation remains, except in devices' receipts, which fence the cluster | `--revoke-all-devices`, which is offered. The command refuses by default wherever any evidence remains |
| A recovery's clock [repeats the period](bugs/second-restore-reuses-sequences.md) of an earlier one whose archive is lost | The clock is then the only source of a higher incarnation | A random incarnation would not rise, and cursors must |

Each has an expected-failure test. [Further options](archive-limits.md) fail too.

## Found by an independent model tester in the first version

- **One node with another archive** started a new chain there when it led, as after an emptied bucket. The other nodes then lacked its term, counted as impaired, and handed it every leadership. It acknowledged
  a revocation that no recovery would read. Refusing only a chain that lacks a known term would miss a copy of the bucket. So a majority of the voters must now read each leader's first chunk.
- **The disk was preferred to a later archive**, so a surviving old volume made the result worse than none.
- **A clone announced its time of creation** like any restore, so production's nodes exited when they met one of its volumes.
- **A predecessor looked like a successor** after a rollback of the archive, and the advice was to empty the only current volumes. Both still fence, since a successor on a new archive names no predecessor. The status now tells them apart.
- **The first shard to archive a new incarnation made the others look rolled back.** Shards now record an incarnation for that check only after the archive has it for all.

My fix for the second of those was worse than the bug. It took a later owner's state for a later state, so after a trial without `--clone` it replaced intact production by the trial's old backup.
Two clusters can each have messages that the other lacks, so the command now refuses there, and the operator chooses. Empty nodes also formed a cluster if the archive did not answer, on the grounds that its shards would be fenced. After a
reboot, that empty cluster could be recovered in place of the real one. They now wait.

Two more came from a second pass. A former quorum that took its chain back lowered the number of recoveries, so the single replica of the abandoned recovery outranked it on its return; it is now restarted too.
And production's nodes served on a clone's volumes, as if they had moved; a clone's volume now refuses another address.

Nodes that had loaded the archive in an abandoned run were recovered from that state days later, so the origin now has the time of the load. And only the first shard's chain was asked whether the archive has a history.
