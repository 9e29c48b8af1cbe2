package group

import "time"

const (
	// maxCommitPause is the longest round trip at which a sender is not starved.
	maxCommitPause = 5 * time.Second
	// maxPauseDelay keeps a sender that waits for its pause within the router's timeout.
	maxPauseDelay = 2 * time.Second
)

type interval struct{ start, end time.Time }

// computeNextStart returns when a further pause may begin.
func (i interval) computeNextStart() time.Time { return i.end.Add(i.end.Sub(i.start)) }

// CommitPause delays a group's ordinary commits, so that a sender who keeps losing its epoch to them
// has one round trip for its message. Pauses take at most half of the time, and senders share them.
// It is soft state of the leader, and the caller serializes its methods. See journal/late-messages.md.
type CommitPause struct {
	// current has begun. next, unless it is zero, has not.
	current, next interval
}

// RequestPause returns how long a sender must wait for a pause that then lasts duration. If that
// would exceed maxPauseDelay it schedules none and returns zero, and the sender asks again at its next refusal.
func (p *CommitPause) RequestPause(duration time.Duration, now time.Time) (delay time.Duration) {
	duration = min(duration, maxCommitPause)
	if p.GetCommitDelay(now) >= duration {
		return 0
	}
	// One commit refuses many senders, which then arrive just after the first.
	if age := now.Sub(p.current.start); now.Before(p.current.end) && p.next.start.IsZero() &&
		age <= min(duration/2, maxCommitPause-duration) {
		p.current.end = now.Add(duration)
		return 0
	}
	delay = max(p.current.computeNextStart().Sub(now), 0)
	if delay > maxPauseDelay {
		return 0
	}
	start := now.Add(delay)
	p.next = interval{start, start.Add(max(duration, p.next.end.Sub(p.next.start)))}
	return delay
}

// GetCommitDelay returns how long an ordinary commit must wait.
func (p *CommitPause) GetCommitDelay(now time.Time) time.Duration {
	if !p.next.start.IsZero() && !now.Before(p.next.start) {
		p.current, p.next = p.next, interval{}
	}
	return max(p.current.end.Sub(now), 0)
}

// IsIdle reports whether p holds no state that needs to be kept.
func (p *CommitPause) IsIdle(now time.Time) bool {
	return p.GetCommitDelay(now) == 0 && !now.Before(p.current.computeNextStart())
}
