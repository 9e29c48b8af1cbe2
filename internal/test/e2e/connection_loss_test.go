package e2e

import (
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

func TestWelcomesAndCommitsSurviveLostConnections(t *testing.T) {
	tier.SkipIfShort(t)
	s := newScenario(t, nil)
	phone := s.linkDevice("phone", s.withLink(40*time.Millisecond, 1))
	phone.Disconnect()
	s.createGroups(20)
	first := s.verifyDelivery(s.colleague)
	s.updateLeaves(s.colleague, 3)
	last := s.verifyDelivery(s.colleague)

	stop := s.interruptConnections(phone)
	phone.Connect()
	receivedCounts := map[string]int{}
	for receivedCounts[last.Text] < len(s.groups) {
		event, err := phone.Receive(s.ctx)
		s.requireNoError(err)
		if event.Kind == engine.EventGap {
			t.Fatalf("records were dropped: %+v", event)
		}
		receivedCounts[string(event.Plaintext)]++
	}
	stop()
	if count := receivedCounts[first.Text]; count != len(s.groups) {
		t.Errorf("%d messages of the joining epochs arrived, expected %d", count, len(s.groups))
	}
	s.waitForAgreement(s.laptop, phone)
}

// interruptConnections ends each connection of d a little later than the previous one, so that
// each step of its work loses a reply before it completes.
func (s *scenario) interruptConnections(d *fixture.Device) (stop func()) {
	lifetime := 10 * time.Millisecond
	return s.repeatInBackground(func() error {
		lifetime += 15 * time.Millisecond
		time.Sleep(lifetime)
		d.Config.Client.Reconnect()
		return nil
	})
}
