package restore

import (
	"testing"
	"time"
)

// Each draw is a recovery from one backup that has no trace of the others.
func TestClockBehindTheDataRepeatsNoIncarnation(t *testing.T) {
	const highestKnown, drawCount = 1000, 20
	for name, now := range map[string]time.Time{
		"before the origin": time.Unix(0, 0),
		"before the data":   incarnationOrigin.Add(time.Minute),
	} {
		incarnations := map[uint64]bool{}
		for index := range drawCount {
			incarnation, _, err := chooseIncarnation(highestKnown, now.Add(time.Duration(index)*incarnationPeriod))
			if err != nil || incarnation <= highestKnown {
				t.Fatalf("%s: got incarnation %d and error %v, expected one above %d", name, incarnation, err, highestKnown)
			}
			incarnations[incarnation] = true
		}
		if expected := drawCount - 3; len(incarnations) < expected { // Random numbers can collide.
			t.Errorf("%s: got %d distinct incarnations, expected at least %d", name, len(incarnations), expected)
		}
	}
}
