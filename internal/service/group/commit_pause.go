package group

import "time"

// commitPause keeps an epoch open, so that the senders whom the previous commit refused have one round trip for their
// messages. See journal/late-messages.md.
type commitPause struct{ start, end time.Time }

// RequestPause delays the epoch's ordinary commit for duration. The senders whom one commit has refused arrive within
// their round trips. A later request has no effect, so that no member can keep the epoch open.
func (s *Scheduler) RequestPause(duration time.Duration, now time.Time) {
	p, duration := &s.pause, min(duration, maxDeviceWait)
	if p.start.IsZero() {
		p.start = now
	}
	if end := now.Add(duration); now.Sub(p.start) <= duration && end.After(p.end) {
		p.end = end
	}
}

// GetPause returns how long an ordinary commit must still wait.
func (s *Scheduler) GetPause(now time.Time) time.Duration { return max(s.pause.end.Sub(now), 0) }
