# Write errors in the state hung a node's shards

**Found by** an independent model tester of storage, by exhausting a node's inodes.

**Symptom.** Sends timed out and a revocation stayed unsealed. The node remained leader, the status was healthy, and the log grew by up to a million lines in 2 minutes.

**Cause.** Pebble retried the failed flush at once and for ever, and then stalled all writes. Leadership depended only on the write-ahead log.

**Fix.** A replica is impaired and unhealthy for 3 s after a failed flush or compaction, and once its applier has finished nothing for 3 s.
Retries are 200 ms apart and logged every 10 s. Exiting would not cover a flush that hangs, and would stop a node whose full disk is about to be freed.
The retry is safe, because it writes a new file from memory and the log keeps the entries.

**Cost.** A single batch that takes over 3 s to apply can move its shard's leadership.

**Test.** `TestNodeThatCannotWriteItsStateHandsOverAndIsUnhealthy` in `internal/cluster`.
