// Package model has only tests. They check the rules of verification and of the archive on one shard, by breadth-first
// search of all steps within small bounds, and find a counterexample without each rule.
//
// The model has Raft's membership changes. It omits five replicas, several shards, leases, log compaction and the
// interleaving of other steps with one verification. After a change of the rules, run the larger searches, which take
// minutes and several gigabytes:
//
//	go test ./internal/cluster/archive/model -run Invariants -omit-steps 3
package model
