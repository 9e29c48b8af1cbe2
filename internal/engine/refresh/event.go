package refresh

import (
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GroupID identifies a group.
type GroupID = [korvelv1.GroupIDBytes]byte

// State says how the device can obtain a group's secrets.
type State uint8

// The states.
const (
	// StateActive means that it holds them, though perhaps those of an old epoch.
	StateActive State = iota
	// StateInvited means that it has not read its Welcome.
	StateInvited
	// StateLost means that it needs a resync.
	StateLost
)

// Group is what the device knows about a group without loading its state.
type Group struct {
	ID    GroupID
	State State
	// HasLeaf is false once the user is removed. LeafCount is the revocation count of the newest known leaf.
	HasLeaf     bool
	LeafCount   uint64
	MemberCount uint32
	// CreatorTag identifies the user's device that created the group, if one did.
	CreatorTag uint32
	// The device holds every record up to ReceivedSequence, and knows that HeadSequence exists.
	ReceivedSequence, HeadSequence uint64
}

func (g *Group) isStale(revocationCount uint64) bool {
	return g.HasLeaf && g.LeafCount < revocationCount
}

// Event is an input of a Scheduler.
type Event interface {
	applyTo(s *Scheduler)
}

// AccountChanged reports an update of the account.
type AccountChanged struct {
	RevocationCount uint64
	// OwnCount is a revocation count up to which this device refreshes every group, or zero.
	OwnCount uint64
	// AwaitsCredential means that no attempt can succeed until an inner commit has.
	AwaitsCredential bool
	// IsJob means that a revocation job has recorded the latest revocation.
	IsJob bool
	// RevokedTags identifies the devices whose revocation is not done.
	RevokedTags []uint32
	Groups      []Group
	// UrgentGroups are those in which another member waits.
	UrgentGroups []GroupID
	// UnattendedGroups are those in which no other member commits the Replacement.
	UnattendedGroups []GroupID
}

// GroupChanged reports the present state of a group.
type GroupChanged struct{ Group }

// ReportStarted and ReportEnded enclose this device's report of a stolen device.
type ReportStarted struct{}

// ReportEnded follows each ReportStarted.
type ReportEnded struct{}

// Resumed reports that a connection has read the account and the groups' heads. It may repeat.
type Resumed struct{}

// Disconnected ends all attempts.
type Disconnected struct{}

// ReplacementUploaded reports that the account has a Replacement for RevocationCount.
type ReplacementUploaded struct{ RevocationCount uint64 }

// InvitationReceived reports that the service has selected this user's refresh to carry the others' Replacements.
type InvitationReceived struct {
	ID           GroupID
	Replacements []*korvelv1.Replacement
}

// RequestSent reports that a request of an attempt has left the send queue.
type RequestSent struct{ ID GroupID }

// Outcome is the result of an attempt.
type Outcome uint8

// The outcomes.
const (
	// OutcomeChanged means that the attempt, or something else, has changed the group's state.
	OutcomeChanged Outcome = iota
	// OutcomeConflict means that the service has answered with AttemptEnded.Conflict.
	OutcomeConflict
	// OutcomeLargeBacklog means that the backlog exceeds the attempt's FetchLimit.
	OutcomeLargeBacklog
	OutcomeError
)

// AttemptEnded reports an attempt's outcome, and the state of its group afterwards.
type AttemptEnded struct {
	Group
	Outcome  Outcome
	Conflict *korvelv1.Conflict
}

// TimerFired follows a SetTimer.
type TimerFired struct{}
