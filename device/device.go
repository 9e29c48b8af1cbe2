package device

import "korvel.example/korvel/internal/deviceengine"

type (
	Device     = deviceengine.Device
	Link       = deviceengine.Link
	Config     = deviceengine.Config
	Shared     = deviceengine.Shared
	SignInFunc = deviceengine.SignInFunc
	ID         = deviceengine.ID
	GroupID    = deviceengine.GroupID
	GroupState = deviceengine.GroupState
	Position   = deviceengine.Position
	Change     = deviceengine.Change
	KeyPackage = deviceengine.KeyPackage
	Event      = deviceengine.Event
	EventKind  = deviceengine.EventKind
)

const (
	MaxPlaintextBytes    = deviceengine.MaxPlaintextBytes
	EventMessage         = deviceengine.EventMessage
	EventGap             = deviceengine.EventGap
	EventJoined          = deviceengine.EventJoined
	EventRemoved         = deviceengine.EventRemoved
	EventMalformedCommit = deviceengine.EventMalformedCommit
)

var (
	Open                  = deviceengine.Open
	Enrol                 = deviceengine.Enrol
	Recover               = deviceengine.Recover
	BeginLink             = deviceengine.BeginLink
	NewShared             = deviceengine.NewShared
	NewGroupID            = deviceengine.NewGroupID
	ParseGroupID          = deviceengine.ParseGroupID
	ErrClosed             = deviceengine.ErrClosed
	ErrOffline            = deviceengine.ErrOffline
	ErrNotEnrolled        = deviceengine.ErrNotEnrolled
	ErrAlreadyEnrolled    = deviceengine.ErrAlreadyEnrolled
	ErrRevoked            = deviceengine.ErrRevoked
	ErrDeactivated        = deviceengine.ErrDeactivated
	ErrNotMember          = deviceengine.ErrNotMember
	ErrAlreadyMember      = deviceengine.ErrAlreadyMember
	ErrKeyPackageRejected = deviceengine.ErrKeyPackageRejected
	ErrNoKeyPackage       = deviceengine.ErrNoKeyPackage
	ErrInvalidArgument    = deviceengine.ErrInvalidArgument
	ErrUnknownLinkCode    = deviceengine.ErrUnknownLinkCode
	ErrStorage            = deviceengine.ErrStorage
)
