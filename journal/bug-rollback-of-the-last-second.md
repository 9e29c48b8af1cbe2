# A rollback of the last second reused sequences

**Found by** the model that designed the ledger, which recorded it as a limit.

**Symptom.** All data directories were copied back and lost one acknowledged message. No shard was fenced, and the next message got the same sequence.

**Cause.** Only the ledger's position showed a rollback, and it rises at most once a second.

**Fix.** Before a replica applies a batch, it writes the last entry's term and index to `commit-marks` in the ledger directory, without a sync. Verification after
a reboot already reads every voter's log tail, and now reads its mark too. A mark beyond all tails proves the loss of a committed entry. The replica then flags
a majority of the ledger's copies before it takes part, so the next leader fences the shard. Without a reboot, the runtime directory already stops old disks.

| Rejected | Why |
|---|---|
| A synced ledger write for each message | A second sync and round trip on the message path |
| A mark at each clean stop, or before each busy period | It cannot tell a rollback from a power loss, which would then need `resume` |
| Receipts for messages | Another device can reuse the sequence before the holder connects |
| Marking each disk behind its own mark as stale | A rollback of all nodes would need an unsafe recovery instead of `resume` |

**Cost.** One write of 32 bytes to the page cache for each applied batch. A ledger volume that hangs now stalls its node's replicas, like a data volume that hangs.
After a mistaken start on old data directories, the right ones need `resume` too.

**Limit.** A power loss can lose the marks that the kernel has yet to write. A copy by hand from the second before a power loss of all nodes can still go unnoticed.
Only the synced write closes that.

**Tests.** `TestRollbackIsRecordedOnlyIfNoReplicaHasACommittedEntry` in `internal/cluster`, `TestRecordedRollbackFencesTheShard` in `internal/ledger`, and
`TestFaultRollbackOfTheLastSecondReusesASequence`. `TestFaultRollbackAfterAPowerLossReusesASequence` is expected to fail.
