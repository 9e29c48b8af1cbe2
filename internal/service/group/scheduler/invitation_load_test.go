package scheduler

import (
	"testing"
	"time"
)

// Under overload, a short term made each group invite a second member and then the sibling.
func TestInvitationTermGrowsWithTheAnswersThatTheNodeAwaits(t *testing.T) {
	for _, c := range []struct {
		awaitedCount       int
		elapsed, answerAge time.Duration
		isRunning          bool
	}{
		{5000, 2 * time.Second, time.Hour, true},
		{10, 2 * time.Second, time.Hour, false},
		{10, 2 * time.Second, 0, false},
		{500, 2 * time.Second, 0, true},
		{500, 2 * time.Second, time.Second, false},
		{500, 4 * time.Second, 0, false},
	} {
		var offers OfferSet
		var load InvitationLoad
		now := time.Now()
		offers.StartInvitation(1, nil, 2, now.Add(-c.elapsed))
		load.AddAwaitedCount(c.awaitedCount)
		load.RecordAnswer(now.Add(-c.answerAge))
		offers.SetQueueTime(load.EstimateQueueTime(now))
		if remaining := offers.GetRemainingTerm(1, now); remaining > 0 != c.isRunning {
			t.Errorf("case %+v: the remaining term is %v", c, remaining)
		}
	}
}
