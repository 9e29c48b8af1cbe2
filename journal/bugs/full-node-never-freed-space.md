# A full node never deleted its expired segments

**Found by** an independent model tester of storage, on three nodes with one small disk.

**Symptom.** 90 s after every record had expired, two nodes had no segment and the full one had 24. Every shard stayed unhealthy.

**Cause.** A segment is deleted by applying a log entry, and a full node stores none.

**Fix.** Heartbeats carry the number of the leader's first listed segment. A full follower deletes the files below it. The removal is committed,
so the replica applies it before it could serve. The number is forgotten when the state is replaced, because an unsafe recovery uses numbers again.

**Cost.** A few bytes in each heartbeat.

**Test.** `TestFullNodeDeletesExpiredSegments` in `internal/cluster`.
