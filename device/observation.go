package device

import (
	"korvel.example/korvel/internal/engine"
)

// Observation is one protocol step, for Config.Observe. Its slices must not be modified. Its fields are:
//
//	Kind               ObservationKind
//	Group              GroupID
//	Sequence, Epoch    uint64 // of Commit; Sequence is zero in an attempt
//	Sender             string
//	Commit             []byte // the MLSMessage
//	EpochAuthenticator []byte // of the epoch that Commit starts
//	Refresh, External  bool   // Refresh: Commit raises the revocation count of this user's leaf
//	EpochID            []byte // this and the next two are set with ObservedGeneration, and with an attempt that has a new leaf
//	OperationType      uint8
//	Generation         uint32
type Observation = engine.Observation

// ObservationKind says what an Observation reports.
type ObservationKind = engine.ObservationKind

// The values of ObservationKind.
const (
	// ObservedCommitAttempt precedes the submission of a new commit or Update proposal.
	ObservedCommitAttempt = engine.ObservedCommitAttempt
	// ObservedCommit follows the application of any member's commit.
	ObservedCommit = engine.ObservedCommit
	// ObservedJoin follows a join. Epoch is the epoch that was joined.
	ObservedJoin = engine.ObservedJoin
	// ObservedGeneration reports that the device took an operation generation.
	ObservedGeneration = engine.ObservedGeneration
)
