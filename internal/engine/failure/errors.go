package failure

import (
	"errors"
	"fmt"
	"slices"

	"korvel.example/korvel/credential"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/mls"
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

// ErrInvalidResponse reports a reply that a correct service does not send.
var ErrInvalidResponse = errors.New("device: invalid response from the service")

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

// Translate wraps a refusal by the service with the matching exported error.
func Translate(err error) error {
	causes := []error{err}
	// The transport joins an unknown outcome with the refusal that ended the session.
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		causes = joined.Unwrap()
	}
	if slices.ContainsFunc(causes, func(cause error) bool { return HasCode(cause, korvelv1.Error_OUTCOME_UNKNOWN) }) {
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

// HasCode reports whether err is a refusal with one of codes.
func HasCode(err error, codes ...korvelv1.Error_Code) bool {
	return err != nil && slices.Contains(codes, korvelv1.GetErrorCode(err))
}

// IsAny reports whether err matches one of targets.
func IsAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// IsTransient reports a failure that says nothing about the input, which is therefore retried.
func IsTransient(err error) bool {
	return IsAny(err, mls.ErrStorage, ErrStorage, credential.ErrUnknownIssuer)
}

// MarkOutcomeUnknown takes an error that does not exclude an accepted copy of a request. The result's code is
// OUTCOME_UNKNOWN, whatever the code of cause.
func MarkOutcomeUnknown(cause error) error {
	unknown := korvelv1.Errorf(korvelv1.Error_OUTCOME_UNKNOWN, "the request has no final refusal")
	return fmt.Errorf("%w: %w: %w", ErrOutcomeUnknown, unknown, cause)
}

// ErrUnusableJoin wraps the reason for which a join can never be followed.
var ErrUnusableJoin = errors.New("device: the join cannot be followed")

// MarkUnusable wraps err, the failure to process join material, with ErrUnusableJoin if it is final.
func MarkUnusable(err error) error {
	if err == nil || IsTransient(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnusableJoin, err)
}

// IsUnusable reports that join material is invalid, or that the service does not have it for this user.
func IsUnusable(err error) bool {
	return errors.Is(err, ErrUnusableJoin) || HasCode(err, korvelv1.Error_NOT_MEMBER, korvelv1.Error_NOT_FOUND, korvelv1.Error_EXPIRED)
}

// ErrLargeBacklog makes a refresh resync instead of reading the log (P3).
var ErrLargeBacklog = errors.New("device: the backlog exceeds the fetch limit")

// ErrAccountBehind asks for an account sync before a record is judged unreadable.
var ErrAccountBehind = errors.New("device: record needs an account sync")
