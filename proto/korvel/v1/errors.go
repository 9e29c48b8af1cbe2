package korvelv1

import (
	"errors"
	"fmt"
)

// Errorf returns an Error with code and a formatted message.
func Errorf(code Error_Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements the error interface.
func (e *Error) Error() string {
	return e.GetCode().String() + ": " + e.GetMessage()
}

// GetErrorCode returns the code of the Error in err's chain, or Error_UNSPECIFIED if it has none.
func GetErrorCode(err error) Error_Code {
	serviceError, _ := errors.AsType[*Error](err)
	return serviceError.GetCode()
}

// IsRetryable reports whether the identical request may succeed later.
func (c Error_Code) IsRetryable() bool {
	return c == Error_UNAVAILABLE || c == Error_OUTCOME_UNKNOWN || c == Error_OVERLOADED
}
