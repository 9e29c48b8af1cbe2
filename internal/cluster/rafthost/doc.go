// Package rafthost replicates deterministic state machines with Raft.
//
// A Host runs all the replicas of one node on these goroutines:
//
//   - One event loop owns every Raft state machine and does no I/O, so
//     heartbeats never wait for a disk or a service. Each iteration sends at
//     most one frame for each peer and lane.
//   - One log writer syncs the records of all shards together. Commands that
//     arrive during a sync, or during a period of package pacing, become one
//     Raft entry for each shard.
//   - One applier for each replica runs committed commands against a Pebble
//     batch. Pebble's own log is off: the applied index is stored with the
//     state, and a restart replays the entries after it. Followers apply
//     in larger batches than leaders.
//
// Raft assumes that a replica never loses what it acknowledged. verify.go
// enforces I8, which covers a node that restarts with an old or empty disk.
//
// # Verifying a disk
//
// A node records the end of its log in its runtime directory before each acknowledgement. At its start, that record
// decides when a replica takes part:
//
//   - The record matches the disk: once all other replicas have answered, or an intact majority of which one is running
//     or which the archive confirms. It starts no election until the rest have answered, for up to 3 s. If a copy of
//     the disk has since run on another machine, the next item applies.
//   - The record is absent, as after a reboot, or was written for another cluster: once every other replica of the
//     shard has answered with a disk that is not known to be old, or a majority has replaced it. If half of the
//     replicas or more have rebooted, the archive must confirm the best log.
//   - The record is ahead of the disk: once a majority has replaced it.
//
// Every read verifies checksums. A node also reads all files of its data directory in a loop, for 2% of the time
// (korvel_store_scrub_passes_total), so it finds damage in data that nobody requests. After a start, the first pass
// runs at full speed for up to a minute. The node serves meanwhile, and its shards report that pass.
//
// After a reboot, damage in the last log file cannot be told from a torn write. The node drops the rest of that file
// and fetches the entries again before it votes for a log that lacks them.
package rafthost
