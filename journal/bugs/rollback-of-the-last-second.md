# A rollback of the last second reused sequences

**Found by** the model that designed the ledger, which recorded it as a limit.

**Symptom.** All data directories were copied back and lost one acknowledged message. No shard was fenced, and the next message got the same sequence.

**Cause.** Only the ledger's position showed a rollback, and it rises at most once a second.

**Fix.** For each committed batch, a replica writes the last entry's term and index to `commit-marks` in the ledger directory. Verification after
a reboot already reads every voter's log tail, and now reads its mark too. A mark beyond all tails proves the loss of a committed entry. The replica then flags
a majority of the ledger's copies before it takes part, so the next leader fences the shard. Without a reboot, the runtime directory already stops old disks.

| Rejected | Why |
|---|---|
| A ledger write on a majority for each message | A second round trip on the message path |
| A mark at each clean stop, or before each busy period | It cannot tell a rollback from a power loss, which would then need `resume` |
| Receipts for messages | Another device can reuse the sequence before the holder connects |
| Marking each disk behind its own mark as stale | A rollback of all nodes would need an unsafe recovery instead of `resume` |

After a mistaken start on old data directories, the right ones need `resume` too.

## After a power loss

A power loss of all nodes discarded the unsynced marks, and hid such a rollback again. The copy can be from any instant, so every acknowledgement needs a durable
write outside the data directory. That write must follow the commit: a mark that is synced in parallel with the log can be ahead of it after an ordinary power loss,
which would fence the shard. Skipping sequences after each reboot of all nodes needs no sync, but would report no gap for the lost messages, and lets a lost commit's epoch be used twice.

**Failed attempt.** In 3eab717 a leader's applier synced its own mark before each batch. An independent model tester delayed each sync of one node's ledger volume by 1.4 s.
That node kept its leaderships, and a revocation in 3,000 groups had 1,001 unsealed after 60 s, so the change was reverted. Each queued batch also waited for a sync of its own.

**Fix.** Verification reads every voter's mark, so one durable mark suffices, on any voter. One goroutine writes and syncs a node's marks in groups, and gets each mark when its batch is
queued. A leader applies the batch once that sync has returned. After 25 ms or an error it also asks the other voters to sync the mark, and takes the first success. Marks never fall, also in a replay.
Handing over the leaderships instead would need a detector, a probe while the node leads nothing, and a threshold below which the volume still slows every write.

| One slow ledger volume, on 4 cores, one run each | Groups | Sends in 30 s | Slowest | Revocation |
|---|---|---|---|---|
| 1.4 s, no sync of the marks | 150 | 551 | 57 ms | 0.09 s |
| 1.4 s, the leader's own sync only | 150 | 32 | 2.8 s | 8.5 s |
| 1.4 s, the fix | 150 | 525 | 42 ms | 0.11 s |
| 1.4 s, 0.5 s and 20 ms, the fix | 3,000 | 543, 526, 486 | 41, 36, 52 ms | 2.2, 2.1, 2.0 s |

**Cost.** Each write waits for one more sync, of the fastest ledger volume if the leader's takes over 25 ms. If all are slow, it waits [up to 2 s](slow-ledger-volumes-stopped-shards.md). The protocol between nodes has one more call.
`benchmarks/throughput -groups 10000 -rates 500,40000,0 -duration 5s -warmup 1s` on a virtual machine of 32 cores, three alternating runs. Its host was busy after the first pair.

| | Without the sync | With it |
|---|---|---|
| Median acknowledgement at 500 messages a second, ms | 2.15, 2.32, 2.45 | 2.41, 2.81, 2.78 |
| The same at 40,000 | 10.3, 9.5, 10.1 | 9.4, 11.0, 11.5 |
| Messages a second in a closed loop | 192,000, 212,000, 213,000 | 245,000, 192,000, 189,000 |

**Open.** A leader applies without a durable mark if no voter syncs one within 1 s, or if its own ledger volume and a majority's have failed. A rollback by hand of only those entries
goes unnoticed (the expected failures `TestFaultRollbackWithSlowLedgersReusesASequence` and `TestFaultRollbackWithFailedLedgersReusesASequence`). With no working volume outside the data directories, nothing can record the acknowledgement, so the only fix is to stop
the shard. That also stops its seals and refreshes, and the version that waited for slow volumes left thefts unreported. The rollback needs an operator's copy, after which `resume --all-shards` repairs it.

**Tests.** `TestRollbackIsRecordedOnlyIfNoReplicaHasACommittedEntry`, `TestCommitMarkSurvivesAPowerLoss` and `TestShardServesWhileAllCommitMarksFail` in `internal/cluster`,
`TestRecordedRollbackFencesTheShard` in `internal/ledger`, `TestFaultRollbackOfTheLastSecondReusesASequence`, `TestFaultSlowLedgerVolumeDelaysRevocation` and
`TestFaultRollbackAfterAPowerLossReusesASequence`. The last shuts the ledger volumes down without a flush, because truncating the marks would also delete synced ones.
