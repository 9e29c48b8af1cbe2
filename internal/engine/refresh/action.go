package refresh

import (
	"time"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Action is an output of a Scheduler.
type Action interface{ isAction() }

// Method is the way in which an attempt proceeds.
type Method uint8

// The methods.
const (
	// MethodCommit applies the log up to StartAttempt.TargetSequence and commits.
	MethodCommit Method = iota
	// MethodResync replaces the leaf by an external commit.
	MethodResync
	// MethodJoin reads the Welcome.
	MethodJoin
)

// FetchLimit bounds the bytes of the backlog that MethodCommit fetches.
type FetchLimit uint8

// The limits, in ascending order.
const (
	// FetchLimitResync is the download of a resync.
	FetchLimitResync FetchLimit = iota
	// FetchLimitResponse is the service's limit for one response.
	FetchLimitResponse
)

// StartAttempt asks for one attempt to refresh a leaf.
type StartAttempt struct {
	ID     GroupID
	Method Method
	// The attempt is obsolete once the leaf has RevocationCount.
	RevocationCount uint64
	// IsUrgent means that other members wait, so the attempt precedes others for the CPU and the link.
	IsUrgent bool
	// IsHedge means that the commit races an invited member's. It is not repeated, and so needs no turn.
	IsHedge bool
	// FailureCount is the number of consecutive errors, for which the attempt first backs off.
	FailureCount int
	// Conflict is that of the previous attempt.
	Conflict *korvelv1.Conflict
	// Replacements are those that a commit should carry.
	Replacements []*korvelv1.Replacement

	TargetSequence uint64
	FetchLimit     FetchLimit
}

// SetTimer asks for a TimerFired at Time. It replaces the previous one.
type SetTimer struct{ Time time.Time }

// UploadReplacement asks for the upload of a Replacement, once the device has a current credential.
type UploadReplacement struct{}

// ReplaceKeyPackages reports that this device has become responsible for the latest revocation.
type ReplaceKeyPackages struct{}

func (StartAttempt) isAction()       {}
func (UploadReplacement) isAction()  {}
func (SetTimer) isAction()           {}
func (ReplaceKeyPackages) isAction() {}
