package servicepb

import (
	"errors"

	"korvel.example/korvel/internal/cluster/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// OverloadRetryMilliseconds is the retry delay of an OVERLOADED error from a shard.
const OverloadRetryMilliseconds = 100

// ConvertError returns the API error for err, or nil if err is nil. An error that does not prove
// that the request had no effect becomes OUTCOME_UNKNOWN.
func ConvertError(err error) *korvelv1.Error {
	if err == nil {
		return nil
	}
	if apiError, ok := errors.AsType[*korvelv1.Error](err); ok {
		return apiError
	}
	converted := &korvelv1.Error{Code: korvelv1.Error_OUTCOME_UNKNOWN, Message: err.Error()}
	switch {
	case errors.Is(err, shard.ErrOutcomeUnknown):
	case errors.Is(err, shard.ErrTooLarge):
		converted.Code = korvelv1.Error_TOO_LARGE
	case errors.Is(err, shard.ErrOverloaded):
		converted.Code, converted.RetryAfterMs = korvelv1.Error_OVERLOADED, OverloadRetryMilliseconds
	case errors.Is(err, shard.ErrNotApplied):
		converted.Code = korvelv1.Error_UNAVAILABLE
	}
	return converted
}

// NewErrorResponse returns a Response whose body is ConvertError(err).
func NewErrorResponse(err error) *korvelv1.Response {
	return &korvelv1.Response{Body: &korvelv1.Response_Error{Error: ConvertError(err)}}
}

// QualifyRepeatedResponse takes the response to a request whose earlier transmission may have been applied. A refusal
// that describes only the last transmission becomes OUTCOME_UNKNOWN (D1). It reports whether it has changed response.
func QualifyRepeatedResponse(response *korvelv1.Response) bool {
	switch refusal := response.GetError(); refusal.GetCode() {
	case korvelv1.Error_UNAVAILABLE, korvelv1.Error_OVERLOADED, korvelv1.Error_REPAIR_REQUIRED,
		korvelv1.Error_DEVICE_REVOKED, korvelv1.Error_ACCOUNT_DEACTIVATED:
		response.Body = &korvelv1.Response_Error{Error: &korvelv1.Error{
			Code: korvelv1.Error_OUTCOME_UNKNOWN, RetryAfterMs: refusal.RetryAfterMs,
			Message: "the reply was lost and the retry was refused: " + refusal.Error(),
		}}
		return true
	default:
		return false
	}
}
