//go:build faulttest

package scenarios

import (
	"testing"

	"korvel.example/korvel/faulttest/internal/harness"
)

func TestRevokeDeviceWhileTheLeadersClockIsAhead(t *testing.T) {
	c := createCluster(t, clusterOptions{})
	ahead := shiftClock(t, day)
	c.startNodes(c.korvel)
	s := c.prepareTheft()
	c.stopNodes()
	c.startNodes(ahead)
	harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
	s.expectLockout()
	c.requireAdmin("devices", "tavi")
}
