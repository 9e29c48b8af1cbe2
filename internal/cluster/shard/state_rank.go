package shard

import "context"

// StateRank orders the states of replicas that differ at one log index. The shard keeps the highest.
type StateRank uint8

// The values of StateRank, in increasing order.
const (
	// RankRolledBack means that a leader with this state would fence the shard.
	RankRolledBack StateRank = iota
	// RankDivergent means that the last leader served another state.
	RankDivergent
	// RankCurrent means that nothing contradicts the state.
	RankCurrent
)

// StateRanker is a Service that keeps evidence of its last leader's state outside that state.
type StateRanker interface {
	// RankState may block, and runs on followers too.
	RankState(ctx context.Context, voters []NodeID) (StateRank, error)
}
