# A rollback of the last second reused sequences

**Found by** the model that designed the ledger, which recorded it as a limit.

**Symptom.** All data directories were copied back and lost one acknowledged message. No shard was fenced, and the next message got the same sequence.

**Cause.** Only the ledger's position showed a rollback, and it rises at most once a second.

**Fix.** Before a replica applies a batch, it writes the last entry's term and index to `commit-marks` in the ledger directory, without a sync. Verification after
a reboot already reads every voter's log tail, and now reads its mark too. A mark beyond all tails proves the loss of a committed entry. The replica then flags
a majority of the ledger's copies before it takes part, so the next leader fences the shard. Without a reboot, the runtime directory already stops old disks.

| Rejected | Why |
|---|---|
| A ledger write on a majority for each message | A second round trip on the message path |
| A mark at each clean stop, or before each busy period | It cannot tell a rollback from a power loss, which would then need `resume` |
| Receipts for messages | Another device can reuse the sequence before the holder connects |
| Marking each disk behind its own mark as stale | A rollback of all nodes would need an unsafe recovery instead of `resume` |

**Cost.** One write of 32 bytes to the page cache for each applied batch. A ledger volume that hangs now stalls its node's replicas, like a data volume that hangs.
After a mistaken start on old data directories, the right ones need `resume` too.

**Still open.** A power loss of all nodes discards the marks, and hides such a rollback again. The copy can be from any instant, so every
acknowledgement needs a durable write outside the data directory. That write must follow the commit: a mark that is synced in parallel with the log can be ahead of it
after an ordinary power loss, which would fence the shard. Only a leader exposes entries, so in 3eab717 only a leader synced, and a node's shards shared each sync. That passed the test, and was reverted.

`benchmarks/throughput -groups 10000 -rates 500,40000,0 -duration 5s -warmup 1s` on an idle machine of 32 cores, three alternating runs:

| | Without the sync | With it |
|---|---|---|
| Median acknowledgement at 500 messages a second, ms | 2.19, 2.16, 2.20 | 2.33, 2.39, 2.43 |
| The same at 40,000 | 10.8, 8.8, 8.8 | 9.9, 9.5, 9.2 |
| Messages a second in a closed loop | 182,000, 257,000, 267,000 | 220,000, 236,000, 245,000 |

The host was busy in the first pair of runs. On a slower disk, each write takes one whole sync longer.

**Why it was reverted.** An independent model tester delayed each sync of one node's ledger volume by 1.4 s. That node kept its leaderships, and a revocation in 3,000 groups
had 1,001 unsealed after 60 s. Without the sync it was done in 2.8 s. One slow volume is far likelier than this rollback. The fix needs the detection of slow nodes to measure
this sync too, also while the node leads nothing, or it would take its leaderships back. That is not built.

**Tests.** `TestRollbackIsRecordedOnlyIfNoReplicaHasACommittedEntry` in `internal/cluster`, `TestRecordedRollbackFencesTheShard` in `internal/ledger`, and
`TestFaultRollbackOfTheLastSecondReusesASequence`. `TestFaultRollbackAfterAPowerLossReusesASequence` is expected to fail. It shuts the ledger volumes down without a flush,
because truncating the marks would also delete synced ones.
