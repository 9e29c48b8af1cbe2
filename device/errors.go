package device

import (
	"korvel.example/korvel/internal/engine"
)

// The errors that an application can act on. A refusal by the service also wraps a *korvelv1.Error.
var (
	ErrClosed             = engine.ErrClosed
	ErrOffline            = engine.ErrOffline
	ErrNotEnrolled        = engine.ErrNotEnrolled
	ErrAlreadyEnrolled    = engine.ErrAlreadyEnrolled
	ErrRevoked            = engine.ErrRevoked
	ErrDeactivated        = engine.ErrDeactivated
	ErrNotMember          = engine.ErrNotMember
	ErrGroupExists        = engine.ErrGroupExists
	ErrAlreadyMember      = engine.ErrAlreadyMember
	ErrKeyPackageRejected = engine.ErrKeyPackageRejected
	ErrNoKeyPackage       = engine.ErrNoKeyPackage
	ErrQuotaExceeded      = engine.ErrQuotaExceeded
	ErrInvalidArgument    = engine.ErrInvalidArgument
	ErrApprovalRequired   = engine.ErrApprovalRequired
	ErrUnknownLinkCode    = engine.ErrUnknownLinkCode
	// ErrErased is ErrRevoked for a device that has deleted its store after RequestErasure. Delete the application's
	// own data then. Only this error rests on a signature that no gateway can forge.
	ErrErased = engine.ErrErased
	// ErrRevocationLost means that a restore has lost a revocation, so the revoked device has access again. A device that
	// has seen the revocation then stops with an error that is also ErrRevoked, and the user calls Recover. If the
	// report is lost and the device has revoked itself, before or since, only the recovery hold is missing: call Revoke again.
	ErrRevocationLost = engine.ErrRevocationLost
	// ErrOutcomeUnknown accompanies the error of a call whose session ended before the reply. The call may have taken effect.
	ErrOutcomeUnknown = engine.ErrOutcomeUnknown
	// ErrStorage reports a failed store operation or invalid stored data. A failed write stops the
	// Device; the store keeps its last consistent state.
	ErrStorage = engine.ErrStorage
)
