package simnet

import (
	"sync"
	"time"
)

const (
	// A segment's limit starts at minSegmentBytes and doubles while the stream stays busy, like a congestion window.
	minSegmentBytes, maxSegmentBytes = 16 << 10, 64 << 10
	// sendBufferBytes bounds what is written and not transmitted, and windowBytes what is transmitted and not read.
	sendBufferBytes, windowBytes = 256 << 10, 4 << 20
	// maxAlertBytes separates the refusal of a TLS connection from a ServerHello.
	maxAlertBytes = 64
)

// stream is one direction of a connection.
type stream struct {
	sender, receiver   *Process
	reverse            *stream
	readable, writable condition
	unsent             []byte
	// segments have been transmitted, and hold unreadBytes.
	segments                  []segment
	unreadBytes, segmentLimit int
	// departureTime is when the latest segment leaves the queues.
	departureTime                    time.Time
	isTimerSet, awaitsHandshake      bool
	isWriterClosed, isEndTransmitted bool
	isReaderClosed                   bool
}

// segment without data is the end of its stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// condition is a sync.Cond with a timer.
type condition struct {
	sync.Cond
	timer    *time.Timer
	wakeTime time.Time
}

// scheduleWake wakes the waiters no later than wakeTime, unless that is zero.
func (c *condition) scheduleWake(wakeTime time.Time) {
	if wakeTime.IsZero() || !c.wakeTime.IsZero() && !c.wakeTime.After(wakeTime) {
		return
	}
	c.wakeTime = wakeTime
	if c.timer != nil {
		c.timer.Reset(time.Until(wakeTime))
		return
	}
	c.timer = time.AfterFunc(time.Until(wakeTime), func() {
		c.L.Lock()
		c.wakeTime = time.Time{}
		c.L.Unlock()
		c.Broadcast()
	})
}

func newStream(sender, receiver *Process) *stream {
	s := &stream{sender: sender, receiver: receiver, segmentLimit: minSegmentBytes}
	s.readable.L, s.writable.L = &sender.host.network.mutex, &sender.host.network.mutex
	return s
}

// transmitSegments queues the segments that are due, and arranges to be called again for the rest.
func (s *stream) transmitSegments() {
	n, now := s.sender.host.network, time.Now()
	for !s.isTimerSet && (len(s.unsent) > 0 || s.isWriterClosed && !s.isEndTransmitted) {
		switch {
		case s.isReaderClosed || len(s.unsent) > 0 && s.unreadBytes >= windowBytes:
			return
		case s.sender.isPaused || s.sender.host.isOff || !n.isReachable(s.sender.host, s.receiver.host):
			n.suspended[s] = struct{}{}
			return
		case s.departureTime.Sub(now) >= resolution:
			s.isTimerSet = true
			time.AfterFunc(s.departureTime.Truncate(resolution).Sub(now), func() {
				n.mutex.Lock()
				defer n.mutex.Unlock()
				s.isTimerSet = false
				s.transmitSegments()
			})
		default:
			s.transmitSegment(now)
		}
	}
}

func (s *stream) transmitSegment(now time.Time) {
	from, to, size := s.sender.host, s.receiver.host, min(len(s.unsent), s.segmentLimit)
	data := s.unsent[:size]
	s.unsent, s.segmentLimit = s.unsent[size:], min(2*s.segmentLimit, maxSegmentBytes)
	if len(s.unsent) == 0 {
		s.unsent, s.segmentLimit = nil, minSegmentBytes
	}
	sendWork := from.config.Costs.SentSegment + from.config.Costs.SentKiB*time.Duration(size)>>10
	receiveWork := to.config.Costs.ReceivedSegment + to.config.Costs.ReceivedKiB*time.Duration(size)>>10
	if s.awaitsHandshake && size > maxAlertBytes {
		s.awaitsHandshake, sendWork = false, sendWork+from.config.Costs.Handshake
		from.statistics.HandshakeCount++
	}
	from.statistics.SentBytes += int64(size)
	s.departureTime = now.Add(max(
		from.reserveSegment(now, &from.egress, size, sendWork), to.reserveSegment(now, &to.ingress, size, receiveWork)))
	s.segments = append(s.segments, segment{data, roundUp(s.departureTime.Add(from.drawDelay() + to.drawDelay()))})
	s.unreadBytes, s.isEndTransmitted = s.unreadBytes+size, size == 0
	s.readable.scheduleWake(s.segments[0].arrivalTime)
	s.writable.Broadcast()
	if s.isEndTransmitted {
		s.reverse.writable.scheduleWake(s.segments[len(s.segments)-1].arrivalTime)
	}
}

// hasEnded reports whether the end has arrived, even behind unread data.
func (s *stream) hasEnded(now time.Time) bool {
	return s.isEndTransmitted && !s.segments[len(s.segments)-1].arrivalTime.After(now)
}

// readSegments copies the data that has arrived.
func (s *stream) readSegments(buffer []byte, now time.Time) (total int) {
	for total < len(buffer) && len(s.segments) > 0 {
		first := &s.segments[0]
		if len(first.data) == 0 || first.arrivalTime.After(now) {
			break
		}
		count := copy(buffer[total:], first.data)
		total, s.unreadBytes, first.data = total+count, s.unreadBytes-count, first.data[count:]
		if len(first.data) == 0 {
			first.data, s.segments = nil, s.segments[1:]
		}
	}
	s.transmitSegments()
	return total
}
