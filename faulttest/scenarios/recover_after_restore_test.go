//go:build faulttest

package scenarios

import (
	"errors"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// C3: in a cluster that was ever restored, Recover with a sign-in that owns no account must not report success.
// The control omits the restore.
func TestFaultRecoverRevokesNothingInRestoredCluster(t *testing.T) {
	for name, hasTrigger := range map[string]bool{"trigger": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{userClaim: "email"})
			if c.enrolUser("orla@corp.example", "desktop").closeDevice(); hasTrigger {
				c.backUpData()
				c.restoreData()
			}
			laptop := c.installForPerson("person-1", "tavi@corp.example", "laptop")
			harness.RequireSuccess(t, "enrol", laptop.startDevice(device.Enrol))
			err := c.installForPerson("person-2", "tavi.brook@corp.example", "phone").startDevice(device.Recover)
			if !errors.Is(err, device.ErrNotEnrolled) {
				t.Errorf("Recover returned %v, expected ErrNotEnrolled; the lost laptop's Sync returned %v", err, laptop.Sync(laptop.createContext()))
			}
		})
	}
}
