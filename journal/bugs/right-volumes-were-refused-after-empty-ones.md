# The right volumes were refused after a start on empty ones

**Found by** an independent model tester of the operator's tools, who followed `docs/restore.md` without a reboot.

**Symptom.** All nodes had started with unmounted volumes. On the right ones, every intact replica reported `the disk is old or corrupt`, and no shard served.

**Cause.** The high-water mark in the runtime directory described the log of the mistaken cluster, which the right disk does not have.

**Fix.** The runtime directory also names the cluster of the mark, and a node discards the mark of another one. That is safe, because without a mark
a replica needs every other voter's state before it votes (I8). Old volumes of the same cluster cannot be told apart this way, so the documents ask for a reboot.

**Cost.** After the mark is discarded, a shard waits for all its voters.

**Test.** `TestRightVolumesServeAfterAStartOnEmptyOnes` in `internal/cluster`.
