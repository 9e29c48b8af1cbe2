# A stalled disk held a leader's snapshot slots

**Found by** an independent model tester of storage, with strace.

**Symptom.** The drain of a node whose syncs never returned did not finish. Its replacement kept waiting for snapshots.

**Cause.** A node sent four snapshots at a time, with no timeout. The stalled node answered pings, and kept all four.

**Fix.** Each recipient has its own four slots, and a chunk times out after a minute. A timeout alone would give the slots to the stalled node's next retries.
A recipient bounds the transfers that it has not finished.

**Cost.** A node can hold 1 MiB and a Pebble snapshot for four transfers to each peer. Their total bandwidth is unchanged.

**Test.** `TestStalledRecipientOfSnapshotsDoesNotDelayItsReplacement` in `internal/cluster`.
