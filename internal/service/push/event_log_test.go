package push

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"
)

func buildEvent(number uint64) logEvent {
	header := binary.BigEndian.AppendUint64(nil, number)
	return logEvent{topic: Topic(number), header: header, body: bytes.Repeat(header, int(number%50))}
}

func appendEvents(log *eventLog, first, end uint64) {
	for number := first; number < end; number++ {
		log.appendEvent(buildEvent(number))
	}
}

func TestLogDropsBodiesAndThenEvents(t *testing.T) {
	const eventCount = 2 * maxHeaderBytes / entryOverheadBytes
	var log eventLog
	appendEvents(&log, 0, eventCount)
	expectedPosition, bodyBytes := log.firstPosition, 0
	for position, event := range log.scanEvents(log.firstPosition) {
		expected := buildEvent(expectedPosition)
		hasBody := len(event.body) > 0 || bodyBytes > 0
		if position != expectedPosition || !bytes.Equal(event.header, expected.header) ||
			hasBody && !bytes.Equal(event.body, expected.body) {
			t.Fatalf("the event at %d is %v, expected %v at %d", position, event, expected, expectedPosition)
		}
		expectedPosition, bodyBytes = position+1, bodyBytes+len(event.body)
	}
	if log.hasPosition(eventCount/2) || expectedPosition != eventCount || bodyBytes < 4<<20 || bodyBytes > 8<<20 {
		t.Errorf("the log has events [%d, %d) with %d bytes of bodies", log.firstPosition, expectedPosition, bodyBytes)
	}
}

func TestLogKeepsOnlyTheBodiesThatCanBeSent(t *testing.T) {
	const eventCount, interval = 1000, maxBodyAge / 100
	var log eventLog
	for number := range time.Duration(eventCount) {
		log.appendEvent(logEvent{body: make([]byte, maxSegmentBytes/20), appendTime: number * interval})
	}
	for position, event := range log.scanEvents(0) {
		age, hasBody := time.Duration(eventCount-1-position)*interval, event.body != nil
		if age <= maxBodyAge && !hasBody || age > 2*maxBodyAge && hasBody {
			t.Fatalf("the event of age %v has %d bytes of body", age, len(event.body))
		}
	}
}

func TestCursorIsValidOnlyOnReplicasWithTheSameHistory(t *testing.T) {
	var leader, follower, rolledBack eventLog
	appendEvents(&leader, 0, 3000)
	appendEvents(&follower, 1000, 5000)
	cursor := leader.getCursor(2048)
	if position, found := follower.findPosition(cursor); !found || position != 1048 {
		t.Errorf("the follower found position %d (%t), expected 1048", position, found)
	}
	appendEvents(&rolledBack, 0, 2000)
	appendEvents(&rolledBack, 2047, 2048) // a client repeats its request
	if _, found := rolledBack.findPosition(cursor); found {
		t.Error("a log that lost events has the cursor")
	}
	position := follower.endPosition
	follower.discardEvents()
	if _, found := follower.findPosition(cursor); found || follower.hasPosition(position) {
		t.Error("a log that skipped events has an earlier cursor or position")
	}
}
