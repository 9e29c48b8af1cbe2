package engine

import (
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/internal/engine/persist"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// The errors that an application can act on. A refusal by the service also wraps a *korvelv1.Error.
var (
	ErrClosed             = persist.ErrClosed
	ErrOffline            = errors.New("device: disconnected")
	ErrNotEnrolled        = errors.New("device: the store holds no enrolled device")
	ErrAlreadyEnrolled    = errors.New("device: already enrolled")
	ErrRevocationLost     = errors.New("device: a restore has lost a revocation that this device has seen")
	ErrRevoked            = errors.New("device: this device is revoked")
	ErrDeactivated        = errors.New("device: the account is deactivated")
	ErrNotMember          = errors.New("device: not a member of the group")
	ErrAlreadyMember      = errors.New("device: already a member of the group")
	ErrGroupExists        = errors.New("device: a group has this ID")
	ErrKeyPackageRejected = errors.New("device: KeyPackage is stale, unknown or already used")
	ErrNoKeyPackage       = errors.New("device: no KeyPackage is available")
	ErrQuotaExceeded      = errors.New("device: a daily quota is exceeded")
	ErrInvalidArgument    = errors.New("device: invalid argument")
	ErrApprovalRequired   = errors.New("device: the recovery needs approval")
	ErrUnknownLinkCode    = errors.New("device: no linking device matches the code")
	// ErrErased follows a verified erasure notice.
	ErrErased = fmt.Errorf("%w, and has erased its store on request", ErrRevoked)
	// ErrOutcomeUnknown accompanies the error of a call whose session ended before the reply. The call may have taken effect.
	ErrOutcomeUnknown = errors.New("device: the call may have taken effect")
	// ErrStorage reports a failed store operation or invalid stored data. A failed write stops the
	// Device; the store keeps its last consistent state.
	ErrStorage = persist.ErrStorage
)

// errInvalidResponse reports a reply that a correct service does not send.
var errInvalidResponse = errors.New("device: invalid response from the service")

var errorsByCode = map[korvelv1.Error_Code]error{
	korvelv1.Error_INVALID_ARGUMENT:     ErrInvalidArgument,
	korvelv1.Error_QUOTA_EXCEEDED:       ErrQuotaExceeded,
	korvelv1.Error_TOO_LARGE:            ErrInvalidArgument,
	korvelv1.Error_DEVICE_REVOKED:       ErrRevoked,
	korvelv1.Error_ACCOUNT_DEACTIVATED:  ErrDeactivated,
	korvelv1.Error_APPROVAL_REQUIRED:    ErrApprovalRequired,
	korvelv1.Error_NOT_MEMBER:           ErrNotMember,
	korvelv1.Error_KEY_PACKAGE_REJECTED: ErrKeyPackageRejected,
	korvelv1.Error_NO_KEY_PACKAGE:       ErrNoKeyPackage,
}

// translateError wraps a refusal by the service with the matching exported error.
func translateError(err error) error {
	causes := []error{err}
	// The transport joins an unknown outcome with the refusal that ended the session.
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		causes = joined.Unwrap()
	}
	if slices.ContainsFunc(causes, func(cause error) bool { return hasCode(cause, korvelv1.Error_OUTCOME_UNKNOWN) }) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	for _, cause := range causes {
		if exported := errorsByCode[korvelv1.GetErrorCode(cause)]; exported != nil {
			return fmt.Errorf("%w: %w", exported, err)
		} else if refusal, _ := errors.AsType[*korvelv1.Error](cause); refusal.GetIsByteQuota() {
			return fmt.Errorf("%w: %w", ErrQuotaExceeded, err)
		}
	}
	return err
}

// hasCode reports whether err is a refusal with one of codes.
func hasCode(err error, codes ...korvelv1.Error_Code) bool {
	return err != nil && slices.Contains(codes, korvelv1.GetErrorCode(err))
}

// isAnyError reports whether err matches one of targets.
func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
