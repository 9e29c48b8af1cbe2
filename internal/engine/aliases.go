package engine

import (
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/account"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/outergroup"
	"korvel.example/korvel/internal/engine/replica"
	"korvel.example/korvel/internal/engine/trust"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// The types of the lower packages that Device exposes.
type (
	GroupID          = api.GroupID
	Position         = api.Position
	Observation      = api.Observation
	ObservationKind  = api.ObservationKind
	Event            = inbox.Event
	EventKind        = inbox.EventKind
	DeviceChange     = inbox.DeviceChange
	MemberChange     = inbox.MemberChange
	MemberChangeKind = inbox.MemberChangeKind
	Change           = outergroup.Change
	KeyPackage       = outergroup.KeyPackage
	GroupState       = outergroup.State
	GroupSummary     = replica.Summary
)

// The values of EventKind, MemberChangeKind and ObservationKind.
const (
	EventMessage             = inbox.EventMessage
	EventGap                 = inbox.EventGap
	EventJoined              = inbox.EventJoined
	EventRemoved             = inbox.EventRemoved
	EventMalformedCommit     = inbox.EventMalformedCommit
	EventMembersChanged      = inbox.EventMembersChanged
	EventRestored            = inbox.EventRestored
	EventDeviceLinked        = inbox.EventDeviceLinked
	EventDeviceRevoked       = inbox.EventDeviceRevoked
	EventSafetyNumberChanged = inbox.EventSafetyNumberChanged

	MemberAdded            = inbox.MemberAdded
	MemberJoinedExternally = inbox.MemberJoinedExternally
	MemberRemoved          = inbox.MemberRemoved
	MemberRemovedByService = inbox.MemberRemovedByService
	MemberReplaced         = inbox.MemberReplaced
	MemberResynced         = inbox.MemberResynced
	MemberEvicted          = inbox.MemberEvicted

	ObservedCommitAttempt = api.ObservedCommitAttempt
	ObservedCommit        = api.ObservedCommit
	ObservedJoin          = api.ObservedJoin
	ObservedGeneration    = api.ObservedGeneration
)

// The errors that an application can act on.
var (
	ErrClosed             = failure.ErrClosed
	ErrOffline            = failure.ErrOffline
	ErrNotEnrolled        = failure.ErrNotEnrolled
	ErrAlreadyEnrolled    = failure.ErrAlreadyEnrolled
	ErrRevocationLost     = failure.ErrRevocationLost
	ErrRevoked            = failure.ErrRevoked
	ErrDeactivated        = failure.ErrDeactivated
	ErrNotMember          = failure.ErrNotMember
	ErrAlreadyMember      = failure.ErrAlreadyMember
	ErrGroupExists        = failure.ErrGroupExists
	ErrKeyPackageRejected = failure.ErrKeyPackageRejected
	ErrNoKeyPackage       = failure.ErrNoKeyPackage
	ErrQuotaExceeded      = failure.ErrQuotaExceeded
	ErrInvalidArgument    = failure.ErrInvalidArgument
	ErrApprovalRequired   = failure.ErrApprovalRequired
	ErrUnknownLinkCode    = failure.ErrUnknownLinkCode
	ErrErased             = failure.ErrErased
	ErrOutcomeUnknown     = failure.ErrOutcomeUnknown
	ErrStorage            = failure.ErrStorage
)

// NewGroupID returns a random GroupID.
func NewGroupID() GroupID { return api.NewGroupID() }

// ParseGroupID decodes the result of GroupID.String.
func ParseGroupID(text string) (GroupID, error) { return api.ParseGroupID(text) }

// ReadIdentity is the mls.Config.Identity of outer groups.
func ReadIdentity(leafCredential mls.Credential) []byte { return trust.ReadIdentity(leafCredential) }

// MaxPlaintextBytes bounds the plaintext of one message.
const MaxPlaintextBytes = outergroup.MaxPlaintextBytes

// LastResortLifetime bounds how long a user with no device online can be invited.
const LastResortLifetime = account.LastResortLifetime

// BuildUploadRequest returns the request that publishes batch.
func BuildUploadRequest(batch *virtualclient.KeyPackageBatch) *korvelv1.UploadKeyPackagesRequest {
	return account.BuildUploadRequest(batch)
}

// ReadKeyring returns the derivation epochs of the device in source. Unlike ReadSecrets, it loads no group.
func ReadKeyring(source store.Store) (*virtualclient.Keyring, error) {
	return account.ReadKeyring(source)
}
