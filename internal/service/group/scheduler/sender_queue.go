package scheduler

import (
	"slices"
	"time"
)

// SenderQueue gives turns to the devices of one user in one group. The group refuses a message if a sibling has sent one
// within its round trip, so a frequent sender would otherwise block a distant one. Only the first device may send.
type SenderQueue struct {
	// Version changes when another device becomes the first.
	Version uint64
	senders []queuedSender
	// The first device's turn lasts from turnStart until turnEnd.
	turnStart, turnEnd time.Time
}

type queuedSender struct {
	device uint64
	term   time.Duration
}

// RequestTurn queues the device of send, or extends its turn. It returns for how long the device must wait until it asks
// again, or zero if it has the turn.
func (q *SenderQueue) RequestTurn(send Send, now time.Time) time.Duration {
	term := min(max(send.Duration, baseTurnTerm), maxPause)
	isEmpty := q.IsEmpty(now)
	index := slices.IndexFunc(q.senders, func(sender queuedSender) bool { return sender.device == send.Device })
	if index < 0 {
		index, q.senders = len(q.senders), append(q.senders, queuedSender{device: send.Device})
	}
	q.senders[index].term = max(q.senders[index].term, term)
	if index > 0 {
		return q.turnEnd.Sub(now)
	} else if isEmpty {
		q.turnStart = now
	}
	q.turnEnd = selectEarlier(selectLater(q.turnEnd, now.Add(term)), q.turnStart.Add(maxPause))
	return 0
}

// EndTurn takes a message of device that needs no further turn.
func (q *SenderQueue) EndTurn(device uint64, now time.Time) {
	if !q.IsEmpty(now) && q.senders[0].device == device {
		q.startNextTurn(now)
	}
}

// IsEmpty reports whether every device may send.
func (q *SenderQueue) IsEmpty(now time.Time) bool {
	for len(q.senders) > 0 && !now.Before(q.turnEnd) {
		q.startNextTurn(q.turnEnd)
	}
	return len(q.senders) == 0
}

func (q *SenderQueue) startNextTurn(start time.Time) {
	q.senders, q.turnStart, q.turnEnd = q.senders[1:], start, start
	if len(q.senders) > 0 {
		q.turnEnd = start.Add(q.senders[0].term)
	}
	q.Version++
}
