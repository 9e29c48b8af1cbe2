package push

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	maxSegmentEvents = 1024
	maxSegmentBytes  = 256 << 10
	// A replica keeps up to 8 MiB of bodies and 8 MiB of headers. At 2,500 records a second these
	// last longer than maxBodyAge, and about 50 s.
	bodySegmentCount = 32
	maxHeaderBytes   = 8 << 20
	// entryOverheadBytes is the size of a logEntry.
	entryOverheadBytes = 32
)

// Topic identifies a group or an account. A collision only sends a gateway events that it ignores.
type Topic = uint32

// ComputeTopic returns the topic of a group ID or a user name.
func ComputeTopic(key []byte) Topic {
	// The low bits correlate with the shard index.
	return Topic(xxhash.Sum64(key) >> 32)
}

// logEvent is a servicepb.StreamEvent, whose encoding is header followed by body.
type logEvent struct {
	topic Topic
	// isBroadcast marks an event whose header goes to every stream.
	isBroadcast  bool
	header, body []byte
	// appendTime is a traffic.ReadClock time.
	appendTime time.Duration
}

// logEntry locates a logEvent in its segment. It has no pointer for the garbage collector to scan.
type logEntry struct {
	cursor             uint64
	appendTime         time.Duration
	headerEnd, bodyEnd uint32
	topic              Topic
	isBroadcast        bool
}

type segment struct {
	firstPosition uint64
	entries       []logEntry
	headers       []byte
	bodies        []byte // nil once dropped
}

func (s *segment) countHeaderBytes() int { return len(s.headers) + len(s.entries)*entryOverheadBytes }

func (s *segment) isFull() bool {
	return len(s.entries) >= maxSegmentEvents || len(s.headers)+len(s.bodies) >= maxSegmentBytes
}

func (s *segment) getEvent(index int) logEvent {
	var previous logEntry
	if index > 0 {
		previous = s.entries[index-1]
	}
	entry := s.entries[index]
	event := logEvent{entry.topic, entry.isBroadcast, s.headers[previous.headerEnd:entry.headerEnd], nil, entry.appendTime}
	if s.bodies != nil {
		event.body = s.bodies[previous.bodyEnd:entry.bodyEnd]
	}
	return event
}

// eventLog holds the latest consecutive events of one replica.
//
// A position counts the events of this process. A cursor is a hash of two consecutive events, so it is
// the same on every replica, and is not found after the shard's log was rolled back.
type eventLog struct {
	segments []*segment
	// The retained events are those in [firstPosition, endPosition).
	firstPosition, endPosition uint64
	// headerBytes excludes the last segment.
	headerBytes int
	lastHash    uint64
}

func (l *eventLog) appendEvent(event logEvent) {
	if len(l.segments) == 0 || l.segments[len(l.segments)-1].isFull() {
		l.startSegment(event.appendTime)
	}
	s, hash := l.segments[len(l.segments)-1], xxhash.Sum64(event.header)+xxhash.Sum64(event.body)
	s.headers, s.bodies = append(s.headers, event.header...), append(s.bodies, event.body...)
	s.entries = append(s.entries, logEntry{
		cursor: hash ^ bits.RotateLeft64(l.lastHash, 1), topic: event.topic, isBroadcast: event.isBroadcast,
		headerEnd: uint32(len(s.headers)), bodyEnd: uint32(len(s.bodies)), appendTime: event.appendTime,
	})
	l.endPosition, l.lastHash = l.endPosition+1, hash
}

// startSegment drops the bodies that are too many or too old to be sent. It allocates a little more than the
// previous segment needed. Growing the slices instead would allocate five times their size.
func (l *eventLog) startSegment(now time.Duration) {
	next, count := &segment{firstPosition: l.endPosition}, len(l.segments)
	for index := max(0, count-bodySegmentCount); index < count; index++ {
		old := l.segments[index]
		if index > count-bodySegmentCount && now-old.entries[len(old.entries)-1].appendTime <= maxBodyAge {
			break
		}
		if old.bodies != nil && cap(old.bodies) <= 2*maxSegmentBytes {
			next.bodies = old.bodies[:0]
		}
		old.bodies = nil
	}
	if count > 0 {
		previous := l.segments[count-1]
		l.headerBytes += previous.countHeaderBytes()
		next.entries = make([]logEntry, 0, min(len(previous.entries)*9/8, maxSegmentEvents))
		next.headers = make([]byte, 0, min(len(previous.headers)*9/8, maxSegmentBytes))
		next.bodies = slices.Grow(next.bodies, min(len(previous.bodies)*9/8, maxSegmentBytes))
	}
	l.segments = append(l.segments, next)
	for l.headerBytes > maxHeaderBytes {
		l.headerBytes -= l.segments[0].countHeaderBytes()
		l.segments = slices.Delete(l.segments, 0, 1)
	}
	l.firstPosition = l.segments[0].firstPosition
}

// discardEvents invalidates every position and cursor, because the replica has skipped events.
func (l *eventLog) discardEvents() {
	*l = eventLog{firstPosition: l.endPosition + 1, endPosition: l.endPosition + 1}
}

func (l *eventLog) hasPosition(position uint64) bool {
	return l.firstPosition <= position && position <= l.endPosition
}

// findSegment returns the index of the last segment that starts at or before position, or zero.
func (l *eventLog) findSegment(position uint64) int {
	return max(0, sort.Search(len(l.segments), func(index int) bool { return l.segments[index].firstPosition > position })-1)
}

// getCursor returns the cursor of the event before position, or zero if that event is not retained.
func (l *eventLog) getCursor(position uint64) uint64 {
	if position <= l.firstPosition {
		return 0
	}
	s := l.segments[l.findSegment(position-1)]
	return s.entries[position-1-s.firstPosition].cursor
}

// findPosition reverses getCursor. For an unknown cursor it returns endPosition.
func (l *eventLog) findPosition(cursor uint64) (position uint64, found bool) {
	for _, s := range slices.Backward(l.segments) {
		if index := slices.IndexFunc(s.entries, func(entry logEntry) bool { return entry.cursor == cursor }); index >= 0 {
			return s.firstPosition + uint64(index) + 1, true
		}
	}
	return l.endPosition, false
}

// scanEvents yields each event from position, which must be retained, together with its position.
func (l *eventLog) scanEvents(position uint64) iter.Seq2[uint64, logEvent] {
	return func(yield func(uint64, logEvent) bool) {
		for _, s := range l.segments[l.findSegment(position):] {
			for ; position < s.firstPosition+uint64(len(s.entries)); position++ {
				if !yield(position, s.getEvent(int(position-s.firstPosition))) {
					return
				}
			}
		}
	}
}
