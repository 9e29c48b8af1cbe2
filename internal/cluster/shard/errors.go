package shard

import (
	"errors"
	"fmt"
)

// Every error that Replica.Propose or a Router produces wraps exactly one of
// ErrNotApplied and ErrOutcomeUnknown. Both are retryable.
var (
	// ErrNotApplied means that the operation had no effect and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrOutcomeUnknown means that the operation may have been applied, or may
	// be applied later.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Causes of ErrNotApplied.
var (
	// ErrNotLeader means that the replica is not the shard's established leader.
	ErrNotLeader = fmt.Errorf("%w: replica is not the leader", ErrNotApplied)
	// ErrOverloaded means that a bounded queue or the disk is full.
	ErrOverloaded = fmt.Errorf("%w: overloaded", ErrNotApplied)
	// ErrDeadlinePassed is the ErrOverloaded of a request that waited until its deadline.
	ErrDeadlinePassed = fmt.Errorf("%w: the deadline of the request passed before it was started", ErrOverloaded)
	// ErrTooLarge means that a command or payload exceeds MaxCommandBytes.
	ErrTooLarge = fmt.Errorf("%w: size exceeds %d bytes", ErrNotApplied, MaxCommandBytes)
)

// MaxCommandBytes is the size limit of a command, a request and a reply.
const MaxCommandBytes = 32 << 20
