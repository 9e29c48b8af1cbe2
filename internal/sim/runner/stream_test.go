package runner

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/sim/history"
)

func TestRepeatedOrInterruptedDeliveryStartsARun(t *testing.T) {
	var s stream
	for _, sequence := range []uint64{2, 5, 5, 6} {
		s.addDelivery(sequence)
	}
	s.endRun()
	s.addDelivery(9)
	if count := s.countDeliveries(); count != 5 {
		t.Errorf("the delivery count is %d, expected 5", count)
	}
	expected := &history.Stream{Runs: []*history.Span{
		{First: 2, Last: 5, Count: 2}, {First: 5, Last: 6, Count: 2}, {First: 9, Last: 9, Count: 1},
	}}
	if entry := s.endRun(); !proto.Equal(entry, expected) {
		t.Errorf("the entry is %v, expected %v", entry, expected)
	}
}
