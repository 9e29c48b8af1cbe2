//go:build faulttest

package scenarios

import (
	"context"
	"errors"
	"os"
	"testing"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

func (c *cluster) installForPerson(subject, email, name string) *application {
	a := c.installApplication(email, name)
	a.subject = subject
	return a
}

// matrix-org/synapse 8522.
func TestMatchAddressInAnyCase(t *testing.T) {
	t.Parallel()
	t.Run("invitation", func(t *testing.T) {
		c := startCluster(t, clusterOptions{userClaim: "email"})
		c.enrolUser("Tavi.Brook@corp.example", "phone")
		c.enrolUser("orla@corp.example", "desktop").createGroup("tavi.brook@corp.example")
	})
	t.Run("deactivation", func(t *testing.T) {
		c := startCluster(t, clusterOptions{userClaim: "email"})
		harness.RequireSuccess(t, "enrol", c.installForPerson("person-1", "Tavi.Brook@corp.example", "phone").startDevice(device.Enrol))
		c.requireAdmin("deactivate", "Tavi.Brook@corp.example", "--yes")
		if c.installForPerson("person-1", "tavi.brook@corp.example", "laptop").startDevice(device.Enrol) == nil {
			t.Error("the deactivated person enrolled again after the provider lowercased the address")
		}
	})
}

// matrix-org/synapse 13115.
func TestRevokeDeviceAfterAddressChange(t *testing.T) {
	c := startCluster(t, clusterOptions{userClaim: "email"})
	phone := c.installForPerson("person-1", "tavi.brook@corp.example", "phone")
	harness.RequireSuccess(t, "enrol", phone.startDevice(device.Enrol))
	laptop := phone.linkDevice("laptop")
	phone.email = "tavi.marsh@corp.example"
	harness.ExpectSuccess(t, "revoke as the same subject with a new address", phone.revokeDevice(laptop.ID()))
}

// element-hq/synapse 17837.
func TestRefuseRecoveryByNewHolderOfAddress(t *testing.T) {
	c := startCluster(t, clusterOptions{userClaim: "email"})
	host, leaver := c.enrolUser("orla@corp.example", "desktop"), c.installForPerson("person-1", "tavi@corp.example", "phone")
	harness.RequireSuccess(t, "enrol", leaver.startDevice(device.Enrol))
	group := host.createGroup("tavi@corp.example")
	newcomer := c.installForPerson("person-2", "tavi@corp.example", "laptop")
	if err := newcomer.startDevice(device.Recover); !errors.Is(err, device.ErrNotEnrolled) {
		t.Fatalf("Recover returned %v, expected ErrNotEnrolled", err)
	}
	harness.RequireSuccess(t, "enrol the new holder", newcomer.startDevice(device.Enrol))
	leaver.expectMessages(group, host.sendMessages(group, "salaries")...)
	harness.RequireSuccess(t, "sync", newcomer.Sync(newcomer.createContext()))
	if err := newcomer.SyncGroup(newcomer.createContext(), group); !errors.Is(err, device.ErrNotMember) {
		t.Errorf("SyncGroup returned %v, expected ErrNotMember", err)
	}
	if len(newcomer.listMessages(group)) > 0 {
		t.Errorf("another subject reads the former holder's group: %s", newcomer.describeEvents(group))
	}
}

// keybase/client 4260.
func TestRevokeDeviceByReusedName(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	phone := c.enrolUser("tavi", "phone")
	first := phone.linkDevice("laptop")
	first.closeDevice()
	harness.RequireSuccess(t, "revoke", phone.revokeDevice(first.ID()))
	harness.RequireSuccess(t, "wipe the laptop", os.Remove(c.buildPath("%s.db", first)))
	phone.linkDevice("laptop")
	phone.closeDevice()
	_, err := c.runDevice(c.korvel, phone.String(), "revoke", "laptop")
	harness.ExpectSuccess(t, "revoke the only active laptop", err)
}

// signalapp/Signal-Desktop 1237: the new device quits while it shows its code.
func TestLinkDeviceAfterInterruption(t *testing.T) {
	t.Parallel()
	for name, isApproved := range map[string]bool{"before approval": false, "after approval": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			host, phone, laptop := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone"), c.installApplication("tavi", "laptop")
			group := phone.createGroup("orla")
			laptop.openStoreAndClient()
			link, err := device.BeginLink(laptop.createContext(), laptop.config)
			harness.RequireSuccess(t, "begin the link", err)
			_ = link.Close()
			if laptop.closeDevice(); isApproved {
				_, err = phone.ApproveLink(phone.createContext(), link.Code())
				harness.RequireSuccess(t, "approve", err)
			}
			if err = laptop.startDevice(harness.OpenStoredDevice); errors.Is(err, device.ErrNotEnrolled) {
				err = laptop.startDevice(func(ctx context.Context, config device.Config) (*device.Device, error) {
					if !isApproved {
						return phone.approveNewDevice(ctx, config)
					} else if link, err = device.BeginLink(ctx, config); err != nil {
						return nil, err
					}
					return link.Wait(ctx)
				})
			}
			harness.RequireSuccess(t, "link again with the same store", err)
			laptop.expectMessages(group, host.sendMessages(group, "hello")...)
		})
	}
}
