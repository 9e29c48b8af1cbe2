package check

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/sim/history"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSealedSendLastsFromTheFirstRefusalToTheAcknowledgement(t *testing.T) {
	attempts := []*history.Attempt{
		{Start: 90_000, Duration: 20_000, Sequence: 3},
		{Start: 10_000, Code: korvelv1.Error_GROUP_SEALED},
		{Start: 20_000, Group: 1, Sequence: 2},
		{Start: 30_000, Code: korvelv1.Error_GROUP_SEALED},
		{Start: 80_000, Device: 1, Sequence: 2},
		{Start: 200_000, Sequence: 4},
	}
	for _, attempt := range attempts {
		attempt.Operation = history.Attempt_SEND
	}
	durations := measureSealedSends(attempts)
	if count, longest := durations.CountSamples(), durations.ComputeQuantile(1); count != 1 || longest != 100*time.Millisecond {
		t.Errorf("got %d samples of up to %v, expected one of 100ms", count, longest)
	}
}
