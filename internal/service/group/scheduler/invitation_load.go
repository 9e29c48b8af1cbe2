package scheduler

import (
	"sync"
	"time"
)

const (
	// Each awaited answer adds silentTimePerAnswer to every invitation's term, which bounds the rate at which timeouts
	// add work.
	silentTimePerAnswer = time.Millisecond
	// While answers arrive, the missing ones are more likely queued than lost, and a second commit would join that
	// queue. Each then adds queuedTimePerAnswer, up to maxQueueTime, at which both invitations of an epoch end before a
	// waiting sender evicts the leaf. See journal/replacement.md.
	queuedTimePerAnswer = 10 * time.Millisecond
	maxQueueTime        = 3 * time.Second
)

// InvitationLoad estimates how long the invitations of one node delay each other, in the node, its gateways and the
// members' devices. It is safe for concurrent use.
type InvitationLoad struct {
	mutex          sync.Mutex
	awaitedCount   int
	lastAnswerTime time.Time
}

// AddAwaitedCount changes the number of groups that wait for an invited commit by delta.
func (l *InvitationLoad) AddAwaitedCount(delta int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.awaitedCount += delta
}

// RecordAnswer takes the arrival of an invited commit, which may have lost its epoch.
func (l *InvitationLoad) RecordAnswer(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastAnswerTime = now
}

// EstimateQueueTime returns the time by which an invitation's timeouts are extended at now.
func (l *InvitationLoad) EstimateQueueTime(now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := time.Duration(l.awaitedCount)
	if now.Sub(l.lastAnswerTime) >= baseInvitationTerm {
		return count * silentTimePerAnswer
	}
	return max(count*silentTimePerAnswer, min(count*queuedTimePerAnswer, maxQueueTime))
}
