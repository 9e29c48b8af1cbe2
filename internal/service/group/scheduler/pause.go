package scheduler

import (
	"slices"
	"time"
)

const (
	// maxPause bounds the pause of one epoch, and the turn of one sibling.
	maxPause = 10 * time.Second
	// pauseGracePeriod follows a sender's answer, for the other messages that it has sent with that one.
	pauseGracePeriod = 20 * time.Millisecond
	maxPausedSends   = 1024
)

// Send is a message that has been refused, and that its device will encrypt again.
type Send struct {
	// Device identifies the sender.
	Device uint64
	// Duration is the time that the sender needs for its next attempt, and Waited the age of its call, as it reports them.
	Duration, Waited time.Duration
	// CanWrap means that a seal need not refuse that attempt.
	CanWrap bool
}

// pause keeps an epoch open, so that the senders whom the previous commit refused have one round trip for their
// messages. See journal/late-messages.md.
type pause struct {
	version uint64
	start   time.Time
	sends   []pausedSend
	// Until removalEnd, a commit that omits a proposed removal waits for one that covers it.
	removalStart, removalEnd time.Time
}

type pausedSend struct {
	device              uint64
	end                 time.Time
	canWrap, isAnswered bool
}

func (p *pause) getEnd(isSealed bool) (end time.Time) {
	for _, send := range p.sends {
		if send.canWrap || !isSealed {
			end = selectLater(end, send.end)
		}
	}
	return end
}

// RequestPause delays the epoch's commit until send is answered. The senders whom one commit has refused arrive within
// their round trips. A later request has no effect, so that no member can keep the epoch open.
func (s *Scheduler) RequestPause(send Send, now time.Time) {
	p := &s.pause
	s.lastRefusalTime = now
	if s.holdIfOvertaken(send.Waited, now); p.start.IsZero() {
		p.start = now
	}
	if now.Sub(p.start) <= send.Duration && len(p.sends) < maxPausedSends {
		end := selectEarlier(now.Add(send.Duration), p.start.Add(maxPause))
		p.sends = append(p.sends, pausedSend{device: send.Device, end: end, canWrap: send.CanWrap})
	}
}

// EndPause takes a message of device that has been accepted, or that no pause can help.
func (s *Scheduler) EndPause(device uint64, now time.Time) {
	p := &s.pause
	index := slices.IndexFunc(p.sends, func(send pausedSend) bool { return send.device == device && !send.isAnswered })
	if index >= 0 {
		send := &p.sends[index]
		send.end, send.isAnswered = selectEarlier(send.end, now.Add(pauseGracePeriod)), true
		p.version++
	}
}

// GetPause returns how long a commit that is no refresh must still wait for messages. Only a hold delays one that
// evicts a stale leaf.
func (s *Scheduler) GetPause(isSealed, isEviction bool, now time.Time) time.Duration {
	remaining := max(s.pause.getEnd(isSealed).Sub(now), 0)
	if isEviction {
		return min(remaining, s.GetRefreshDelay(now))
	}
	return remaining
}

// RequestRemovalPause takes a sender that needs duration to commit the service's proposals.
func (s *Scheduler) RequestRemovalPause(duration time.Duration, now time.Time) {
	p := &s.pause
	if s.lastRefusalTime = now; p.removalStart.IsZero() {
		p.removalStart = now
	}
	p.removalEnd = selectLater(p.removalEnd, selectEarlier(now.Add(duration+baseTurnTerm), p.removalStart.Add(maxPause)))
}

// GetRemovalPause returns how long a commit that is no refresh, and omits a proposed removal, must still wait.
func (s *Scheduler) GetRemovalPause(now time.Time) time.Duration {
	return max(s.pause.removalEnd.Sub(now), 0)
}
