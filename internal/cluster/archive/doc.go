// Package archive keeps each shard's history outside the cluster, so that the nodes' disks can be judged by evidence
// that they do not hold (I8, P9).
//
// A shard has one [Chain] of numbered, immutable chunks. A writer creates the successor of the head that it has read,
// and only if that number is absent, so the chain never forks. There are three kinds of writer:
//
//   - A leader appends new ledger entries and the last committed Raft entry, through a [Writer].
//   - A replica whose peers cannot verify its disk appends a start chunk. That has a term above all earlier ones and
//     the verification epochs, so it deposes every leader and supersedes the former copies of that replica.
//   - A recovery appends a start chunk that also names a new owner. Any other cluster or quorum then stops serving.
//
// Package rafthost enforces the rules. Package model checks them, and journal/archive-chunks.md explains them.
//
// # Rules
//
// A voter is intact if it runs or its runtime directory matches its disk, and no copy of that disk has been verified
// later.
//
//   - A process restarts: it needs answers from all voters, or from an intact majority. Unless one of that majority is
//     running, their best log must contain the archive's last entry, and the archive must know no later copy of their
//     disks.
//   - A node reboots: it needs answers from all voters. Unless the intact ones are a majority, their best log must
//     contain the archive's last entry. If no voter is intact, the same must hold for the node's other shards. It then
//     writes a start chunk, which deposes every leader and supersedes its former copies.
//   - A leader finds another history or another owner in the archive: it fences its shard.
//   - A leader writes a chunk, first of all one with its term, or a segment: that counts only once a majority of the
//     voters have found it in their own archives.
//   - All initial members are empty: they form a cluster only once the archive has answered, and has no history.
//   - The archive has lost its last chunks, or the last one with ledger entries: the leader uploads the entries again.
//
// # Format
//
// A shard's chunks are PREFIX/SHARD/NUMBER. PREFIX is derived from the service keys, or is the cluster's ID for the
// placement shard and in a clone. NUMBER is the complement of the chunk's number in hexadecimal, split into three
// segments, so that the newest sorts first. Package archivepb has the fields. The continuous backup and the segments
// have these keys:
//
//   - backup/CLUSTER/SHARD/log/NUMBER: log entries, and the names of the two latest snapshots. The newest sorts first.
//   - backup/CLUSTER/SHARD/snapshots/NAME/PART: about 1 MiB of rows.
//   - segments/CLUSTER/SHARD/NUMBER-CHECKSUM-PART: 2 MiB of a segment, encrypted in frames of 32 KiB.
package archive
