// Package shard is the contract between a deterministic state machine and the
// node that replicates it. A Service is written against Store, Replica and Router.
//
// The package imports neither Raft nor Pebble. Package rafthost implements the
// contract for a cluster, and package shardtest implements it in memory.
package shard
