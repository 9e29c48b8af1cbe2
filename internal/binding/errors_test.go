package binding

import (
	"errors"
	"testing"

	"korvel.example/korvel/device"
)

func TestUnknownOutcomeHidesEveryOtherCode(t *testing.T) {
	for _, entry := range ErrorCodes {
		if code := GetErrorCode(entry.Cause); code != entry.Code {
			t.Errorf("the code of %v is %q, expected %q", entry.Cause, code, entry.Code)
		}
		if code := GetErrorCode(errors.Join(entry.Cause, device.ErrOutcomeUnknown)); code != "outcome_unknown" {
			t.Errorf("the code of %v with an unknown outcome is %q", entry.Cause, code)
		}
	}
}
