package api

// ObservationKind says what an Observation reports.
type ObservationKind uint8

const (
	// ObservedCommitAttempt precedes the submission of a new commit or Update proposal.
	ObservedCommitAttempt ObservationKind = iota + 1
	// ObservedCommit follows the application of any member's commit.
	ObservedCommit
	// ObservedJoin follows a join. Epoch is the epoch that was joined.
	ObservedJoin
	// ObservedGeneration reports that the device took an operation generation.
	ObservedGeneration
)

// Observation is one protocol step, for recording histories. Its slices must not be modified.
type Observation struct {
	Kind  ObservationKind
	Group GroupID
	// Epoch is the epoch in which Commit was sent. Sequence is zero in an attempt.
	Sequence, Epoch uint64
	Sender          string
	// Commit is the MLSMessage, and EpochAuthenticator belongs to the epoch that it starts.
	Commit, EpochAuthenticator []byte
	// Refresh reports that Commit raises the revocation count of this user's leaf.
	Refresh, External bool
	// IsAbridged reports that Commit lacks the path secrets of other members.
	IsAbridged bool

	// EpochID, OperationType and Generation are set with ObservedGeneration, and with an attempt that has a new leaf.
	EpochID       []byte
	OperationType uint8
	Generation    uint32
}
