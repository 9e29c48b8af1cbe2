# A replica that had caught up could not lead until it had copied its segments

**Found by** the project's authors, before the independent tests.

**Symptom.** A node that returned from an outage had the whole log, but took no leadership back until it had also downloaded the segments written meanwhile.

**Cause.** Only the leader writes a segment, and a replica could read only its own files.

**Fix.** A replica reads the rows of a missing segment from another node, so it can lead at once. It keeps the files that it has, also across a snapshot or a rebuild.

**Remaining cost.** The records of the outage still reach the node twice, in the log and in the segments. The second copy runs in the background.

**Test.** `TestReplicaWithoutSegmentsLeadsAndReadsThem` in `internal/cluster`.
