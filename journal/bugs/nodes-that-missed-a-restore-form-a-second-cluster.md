# Nodes that missed a restore served as a second cluster

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two nodes were off during a restore, and started later with their old data. They had a quorum, and served a device that the restored cluster had revoked.

**Cause.** Nodes of different clusters only refused each other's connections.

**Fix.** The handshake carries the time at which a restore created the cluster. A node that dials a peer and finds a later one exits, and records that in its data
directory. A list of replaced cluster IDs in the backup would miss an earlier restore of the same backup. Incarnations are unknown until the resume, so an old node could have
stopped the new cluster. Incoming connections stop nobody, so a trial restore that dials production is harmless.

**Limit.** Old nodes that reach no restored node keep serving. Successive restores must not run on clocks that disagree on their order.

**Cost.** One more field in the nodes' handshake, and a file in a superseded node's data directory.

**Test.** `TestNodeThatMissedARestoreStops` in `internal/cluster`.
