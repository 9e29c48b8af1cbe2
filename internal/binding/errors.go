package binding

import (
	"context"
	"errors"
	"fmt"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
)

// UnknownErrorCode is the code of an error that has none of the causes in ErrorCodes.
const UnknownErrorCode = "unknown"

var (
	// ErrBackground is the error of a phone's calls while it has released its store.
	ErrBackground = errors.New("the device is in the background")
	errSignIn     = errors.New("the sign-in failed")
)

// ErrorCodes is in order of precedence, since an error can have several causes. The first code hides all others, so
// that an application does not take a call that may have had an effect for a refused one.
var ErrorCodes = []struct {
	Code  string
	Cause error
}{
	{"outcome_unknown", device.ErrOutcomeUnknown},
	{"revocation_lost", device.ErrRevocationLost},
	{"erased", device.ErrErased},
	{"revoked", device.ErrRevoked},
	{"deactivated", device.ErrDeactivated},
	{"background", ErrBackground},
	{"store_in_use", store.ErrInUse},
	{"wrong_key", store.ErrWrongKey},
	{"storage", device.ErrStorage},
	{"timeout", context.DeadlineExceeded},
	{"cancelled", context.Canceled},
	{"closed", device.ErrClosed},
	{"sign_in", errSignIn},
	{"not_enrolled", device.ErrNotEnrolled},
	{"already_enrolled", device.ErrAlreadyEnrolled},
	{"not_member", device.ErrNotMember},
	{"already_member", device.ErrAlreadyMember},
	{"key_package_rejected", device.ErrKeyPackageRejected},
	{"no_key_package", device.ErrNoKeyPackage},
	{"quota_exceeded", device.ErrQuotaExceeded},
	{"approval_required", device.ErrApprovalRequired},
	{"unknown_link_code", device.ErrUnknownLinkCode},
	{"invalid_argument", device.ErrInvalidArgument},
}

// GetErrorCode returns the code of err, which is not nil.
func GetErrorCode(err error) string {
	for _, entry := range ErrorCodes {
		if errors.Is(err, entry.Cause) {
			return entry.Code
		}
	}
	return UnknownErrorCode
}

// NewArgumentError returns a device.ErrInvalidArgument.
func NewArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", device.ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}
