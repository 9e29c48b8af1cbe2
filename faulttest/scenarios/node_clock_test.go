//go:build faulttest

package scenarios

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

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

func TestSiblingRevokesWhileAllClocksAreAhead(t *testing.T) {
	c := createCluster(t, clusterOptions{})
	ahead := shiftClock(t, day)
	c.startNodes(c.korvel)
	s := c.prepareTheft()
	c.stopNodes()
	c.startNodes(ahead)
	harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
	s.expectLockout()
}

// startWithWrongClock runs the node wrongID with a clock that is off by offset.
func startWithWrongClock(t *testing.T, wrongID int, offset time.Duration) *cluster {
	c := createCluster(t, clusterOptions{age: 2 * day})
	for id := 1; id <= nodeCount; id++ {
		korvel := c.korvel
		if id == wrongID {
			korvel = shiftClock(t, offset)
		}
		c.nodes = append(c.nodes, c.launchNode(korvel, id))
	}
	c.waitUntilHealthy(c.korvel)
	return c
}

// runAdminAt is runAdmin through the node id alone.
func (c *cluster) runAdminAt(id int, arguments ...string) error {
	profile := strings.NewReplacer(c.addresses[id%nodeCount], c.addresses[id-1], c.addresses[(id+1)%nodeCount], c.addresses[id-1]).
		Replace(string(harness.ReadFile(c.t, c.buildPath("profile.json"))))
	harness.WriteFile(c.t, c.buildPath("one-node.json"), []byte(profile))
	_, err := c.korvel.runCommand(append([]string{"admin", "--profile", c.buildPath("one-node.json")}, arguments...)...)
	return err
}

// Each node has the wrong clock in turn, so that it is the leader of the account in some subtest.
// By a clock that is a day behind, no new KeyPackage is valid yet.
func TestRevokeDeviceWhileOneClockIsWrong(t *testing.T) {
	t.Parallel()
	for id := 1; id <= nodeCount; id++ {
		for _, offset := range []time.Duration{day, -10 * time.Minute, -day} {
			t.Run(fmt.Sprintf("node %d by %s", id, offset), func(t *testing.T) {
				c := startWithWrongClock(t, id, offset)
				s := c.prepareTheft()
				harness.RequireSuccess(t, "revoke", s.phone.revokeDevice(s.laptop.ID()))
				s.expectLockout()
				harness.RequireSuccess(t, "admin devices", c.runAdminAt(id, "devices", "tavi"))
				harness.RequireSuccess(t, "wait for the warning", retryCall(callTimeout, func() error {
					if !bytes.Contains(harness.ReadFile(t, c.buildPath("node-%d.log", id)), []byte("the wall clock differs")) {
						return errors.New("the node has logged no difference")
					}
					return nil
				}))
			})
		}
	}
}

func TestClockThatIsBehindAdmitsNoExpiredToken(t *testing.T) {
	c := startWithWrongClock(t, 1, -day)
	c.provider.ClockOffset.Store(int64(-day))
	for id := 1; id <= nodeCount; id++ {
		if err := c.runAdminAt(id, "users", "tavi"); err == nil || !strings.Contains(err.Error(), "token is expired") {
			t.Errorf("node %d answered %v, expected the refusal of an expired token", id, err)
		}
	}
}
