package mobile

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
)

// The results of GetErrorCode. Most name an error of package device or store.
const (
	ErrorUnknown            = "unknown"
	ErrorCancelled          = "cancelled"
	ErrorTimeout            = "timeout"
	ErrorBackground         = "background"
	ErrorSignIn             = "sign_in"
	ErrorStoreInUse         = "store_in_use"
	ErrorWrongKey           = "wrong_key"
	ErrorStorage            = "storage"
	ErrorNotEnrolled        = "not_enrolled"
	ErrorAlreadyEnrolled    = "already_enrolled"
	ErrorRevoked            = "revoked"
	ErrorDeactivated        = "deactivated"
	ErrorNotMember          = "not_member"
	ErrorAlreadyMember      = "already_member"
	ErrorKeyPackageRejected = "key_package_rejected"
	ErrorNoKeyPackage       = "no_key_package"
	ErrorQuotaExceeded      = "quota_exceeded"
	ErrorInvalidArgument    = "invalid_argument"
	ErrorApprovalRequired   = "approval_required"
	ErrorUnknownLinkCode    = "unknown_link_code"
)

var (
	errBackground = errors.New("the device is in the background")
	errSignIn     = errors.New("SignIn.RequestIDToken failed")
)

// errorCodes is in order of precedence, since an error can wrap several causes.
var errorCodes = []struct {
	cause error
	code  string
}{
	{device.ErrRevoked, ErrorRevoked},
	{device.ErrDeactivated, ErrorDeactivated},
	{errBackground, ErrorBackground},
	{store.ErrInUse, ErrorStoreInUse},
	{store.ErrWrongKey, ErrorWrongKey},
	{device.ErrStorage, ErrorStorage},
	{context.DeadlineExceeded, ErrorTimeout},
	{context.Canceled, ErrorCancelled},
	{errSignIn, ErrorSignIn},
	{device.ErrNotEnrolled, ErrorNotEnrolled},
	{device.ErrAlreadyEnrolled, ErrorAlreadyEnrolled},
	{device.ErrNotMember, ErrorNotMember},
	{device.ErrAlreadyMember, ErrorAlreadyMember},
	{device.ErrKeyPackageRejected, ErrorKeyPackageRejected},
	{device.ErrNoKeyPackage, ErrorNoKeyPackage},
	{device.ErrQuotaExceeded, ErrorQuotaExceeded},
	{device.ErrApprovalRequired, ErrorApprovalRequired},
	{device.ErrUnknownLinkCode, ErrorUnknownLinkCode},
	{device.ErrInvalidArgument, ErrorInvalidArgument},
}

// GetErrorCode returns the Error constant of an exception or NSError from this package, and "" for nil.
func GetErrorCode(err error) string {
	if err == nil {
		return ""
	}
	prefix, _, _ := strings.Cut(err.Error(), ": ")
	for _, entry := range errorCodes {
		if entry.code == prefix {
			return prefix
		}
	}
	return ErrorUnknown
}

// addErrorCode prefixes the message of err with its code, which therefore survives in a copied exception or NSError.
func addErrorCode(err error) error {
	if err == nil {
		return nil
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			return fmt.Errorf("%s: %w", entry.code, err)
		}
	}
	return fmt.Errorf("%s: %w", ErrorUnknown, err)
}
