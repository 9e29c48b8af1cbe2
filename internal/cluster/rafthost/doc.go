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
package rafthost
