# A backlog of log entries used up a full node's last free space

**Found by** the fault test `storage/TestFaultFullNodeNeverExpiresSegments`, in one of two runs of the whole suite.

**Symptom.** After its first segment expired, a full node went from 16 MiB free to none and died. A copy of the test with 280 messages repeated it:
the log write failed with `no space left on device` 200 ms after a measurement of 17.0 MB.

**Cause.** Free space is measured every 250 ms. Once it was just above the threshold, the follower accepted entries without limit until the next
measurement, and stored each in the log and the state. Node logs of other runs show falls of 10 MB within one interval.

**Fix.** Each measurement sets a budget, the space above the threshold. A follower subtracts twice the size of each append, and drops appends while the
budget is negative; Raft sends them again. With a threshold of 16.8 MB, the least logged free space was 7.2 to 13.3 MB in six surviving clusters before,
and 13.9 to 15.3 MB in all 14 after. Snapshots and segment copies are not counted; their rate limits bound them.

**Cost.** A follower near the threshold catches up in steps of 250 ms.

**Test.** `TestBacklogBetweenDiskMeasurementsLeavesTheHeadroom` in `internal/shard/rafthost`.

The fault test also had a mistake, which failed two of seven runs with one segment left on every node. Its sender stayed open, and a group's creator
updates its leaf after 60 to 135 s, which adds a record that expires after the test's timeout. The test now closes the sender after the last message.
