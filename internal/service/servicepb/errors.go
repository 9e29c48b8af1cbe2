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
