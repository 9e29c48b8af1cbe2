//go:build faulttest

package operator

import (
	"slices"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// A recovery loses the phone's report, and the help desk repeats it before the phone connects. The phone must not report
// the stolen laptop as newly linked. In the control, the archive has the report.
func TestFaultRepeatedRevocationReadsAsANewLink(t *testing.T) {
	runWithControl(t, func(t *testing.T, losesRevocation bool) {
		c := startCluster(t, clusterOptions{shardCount: 1})
		s := c.prepareTheft("kofi")
		c.recoverAfterTotalLoss(losesRevocation, func() {
			_, err := s.phone.Revoke(s.phone.createContext(), s.laptop.ID())
			harness.RequireSuccess(t, "report the laptop", err)
			s.phone.expectEvent(device.GroupID{}, device.EventDeviceRevoked)
			s.phone.revokeUntilRefreshed(s.laptop.ID())
		})
		listDeviceEvents := func() (events []string) {
			for _, event := range s.phone.copyEvents() {
				switch event.Kind {
				case device.EventDeviceLinked:
					events = append(events, "linked "+event.Device.Name)
				case device.EventDeviceRevoked:
					events = append(events, "revoked "+event.Device.Name)
				}
			}
			return events
		}
		t.Log(listDeviceEvents(), c.requireAdmin("revoke", "kofi", "laptop"))
		harness.RequireSuccess(t, "sync", s.phone.openDevice().Sync(s.phone.createContext()))
		_, err := s.phone.WatchRevocation(s.phone.createContext(), s.laptop.ID(), nil)
		harness.RequireSuccess(t, "watch the revocation", err)
		s.phone.sendMessages(s.group, "from the phone")
		s.colleague.expectMessage(s.group, "from the phone")
		s.colleague.sendMessages(s.group, "from the colleague")
		s.phone.expectMessage(s.group, "from the colleague")
		if actual, expected := listDeviceEvents(), []string{"linked laptop", "revoked laptop"}; !slices.Equal(actual, expected) {
			t.Errorf("the phone's events are %q, expected %q", actual, expected)
		}
	})
}
