package engine_test

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
)

func TestMessageHasTheTimeOfItsAcceptance(t *testing.T) {
	h := newHarness(t)
	sender, online, offline := h.enrolUser(), h.enrolUser(), h.enrolUser()
	group := h.createGroup(sender, online, offline)
	offline.Disconnect()
	start := time.Now().Truncate(time.Millisecond)
	h.requireSuccess(sender.Send(h.ctx, group, nil))
	end := time.Now()
	offline.Connect()
	pushed, fetched := h.receiveEvent(online, engine.EventMessage), h.receiveEvent(offline, engine.EventMessage)
	if pushed.Time.Before(start) || pushed.Time.After(end) || !fetched.Time.Equal(pushed.Time) {
		t.Fatalf("the times are %v and %v, expected one time from %v to %v", pushed.Time, fetched.Time, start, end)
	}
}
