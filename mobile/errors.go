package mobile

import (
	"fmt"
	"strings"

	"korvel.example/korvel/internal/binding"
)

// GetErrorCode returns the Error constant of an exception or NSError from this package, and "" for nil.
func GetErrorCode(err error) string {
	if err == nil {
		return ""
	}
	prefix, _, _ := strings.Cut(err.Error(), ": ")
	for _, entry := range binding.ErrorCodes {
		if entry.Code == prefix {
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
	return fmt.Errorf("%s: %w", binding.GetErrorCode(err), err)
}
