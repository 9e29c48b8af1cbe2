package device

import (
	"korvel.example/korvel/internal/deviceengine"
)

// The errors that an application can act on. A refusal by the service also wraps a *korvelv1.Error.
var (
	ErrClosed             = deviceengine.ErrClosed
	ErrOffline            = deviceengine.ErrOffline
	ErrNotEnrolled        = deviceengine.ErrNotEnrolled
	ErrAlreadyEnrolled    = deviceengine.ErrAlreadyEnrolled
	ErrRevoked            = deviceengine.ErrRevoked
	ErrDeactivated        = deviceengine.ErrDeactivated
	ErrNotMember          = deviceengine.ErrNotMember
	ErrGroupExists        = deviceengine.ErrGroupExists
	ErrAlreadyMember      = deviceengine.ErrAlreadyMember
	ErrKeyPackageRejected = deviceengine.ErrKeyPackageRejected
	ErrNoKeyPackage       = deviceengine.ErrNoKeyPackage
	ErrQuotaExceeded      = deviceengine.ErrQuotaExceeded
	ErrInvalidArgument    = deviceengine.ErrInvalidArgument
	ErrApprovalRequired   = deviceengine.ErrApprovalRequired
	ErrUnknownLinkCode    = deviceengine.ErrUnknownLinkCode
	// ErrRevocationLost means that a restore has lost a revocation, so the revoked device has access again. A device that
	// has seen the revocation then stops with an error that is also ErrRevoked, and the user calls Recover.
	ErrRevocationLost = deviceengine.ErrRevocationLost
	// ErrOutcomeUnknown accompanies the error of a call whose session ended before the reply. The call may have taken effect.
	ErrOutcomeUnknown = deviceengine.ErrOutcomeUnknown
	// ErrStorage reports a failed store operation or invalid stored data. A failed write stops the
	// Device; the store keeps its last consistent state.
	ErrStorage = deviceengine.ErrStorage
)
