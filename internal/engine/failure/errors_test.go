package failure

import (
	"errors"
	"testing"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestRevocationAfterALostReplyIsAnUnknownOutcome(t *testing.T) {
	revoked := &korvelv1.Error{Code: korvelv1.Error_DEVICE_REVOKED}
	for code, expected := range map[korvelv1.Error_Code]bool{korvelv1.Error_OUTCOME_UNKNOWN: true, korvelv1.Error_UNAVAILABLE: false} {
		err := Translate(errors.Join(&korvelv1.Error{Code: code}, revoked))
		if !errors.Is(err, ErrRevoked) || errors.Is(err, ErrOutcomeUnknown) != expected {
			t.Errorf("got %v after %s, expected ErrRevoked, and ErrOutcomeUnknown to be %t", err, code, expected)
		}
	}
}
