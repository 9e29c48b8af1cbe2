# Successive outages deleted every copy of a shard's segments

**Found by** an independent model tester of durability, on four real nodes.

**Symptom.** The three nodes of a shard were down one at a time, each long enough to be replaced, and returned with intact disks.
Copying the segments outlasted the outages. The segment files on the nodes went from `[0 16 16 16]` to `[0 0 0 0]`,
and an offline reader got 0 of 400 acknowledged messages.

**Cause.** A replica votes before it has its segments, and a silent voter is removed after 10 s whatever the others have.
A node deleted a shard's files as soon as it was neither a replica nor a target, without asking who else had them.
Replicas also copied and read only from current members.

**Fix** (`internal/shard/rafthost/moved_segments.go`).

- A former member deletes a file only when every target is a voter that has applied its removal, and none lacks that file.
  Each target answers from its state and its directory, because its inventory is not updated during a long copy.
- A node serves a segment without having a replica. Reads, copies and backups search all data nodes when no member has the file.
- `membership drain` waits while a node that is not dead stores segments of a shard whose voters lack some. Otherwise the operator would
  discard the last copy.

**Rejected.** Keeping a silent voter until the copy is complete would leave four voters, one of them down, for hours. The next outage would then
stop the shard and its revocations. Keeping a new replica a learner until then has the same effect.

**Cost.** A replaced node frees its space as the copy proceeds, and not at its return. A read of a segment that no member has waits up to 2 s for a silent node.

**Test.** `TestFormerMemberKeepsAndServesSegmentsThatReplicasLack` in `internal/cluster`.
