package runner

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/observe"
	"korvel.example/korvel/internal/test/bubble"
)

func TestOnlyAFollowerThatStopsAdvancingIsStalled(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const lastSequence = 10
		var group engine.GroupID
		start := time.Now()
		// The cursor advances once in two thirds of stallTimeout, up to maxCursor.
		newFollower := func(maxCursor uint64) *follower {
			readCursors := func(context.Context, []engine.GroupID) (observe.Cursors, error) {
				return observe.Cursors{group: min(uint64(time.Since(start)/(stallTimeout*2/3)), maxCursor)}, nil
			}
			return &follower{simulatedDevice: &simulatedDevice{}, readCursors: readCursors, cursors: observe.Cursors{group: 0}}
		}
		slow, stalled := newFollower(lastSequence), newFollower(lastSequence-1)
		tails := map[engine.GroupID]*logTail{group: {lastSequence: lastSequence}}
		if err := waitForFollowers(t.Context(), []*follower{slow, stalled}, tails); err != nil {
			t.Fatal(err)
		}
		if first, second := slow.getStream(0).endRun().StalledSequence, stalled.getStream(0).endRun().StalledSequence; first != 0 || second != lastSequence {
			t.Errorf("stalled sequences are %d and %d, expected 0 and %d", first, second, lastSequence)
		}
	})
}
