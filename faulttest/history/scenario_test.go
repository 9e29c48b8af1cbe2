//go:build faulttest

package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/proto/korvel/v1/korvelgrpc"
)

const eventTimeout = 10 * time.Second

var defaultCluster = clusterOptions{dataNodeCount: 3, replicaCount: 3}

// runWithControl runs scenario on two clusters: with the trigger, and without it as "control".
func runWithControl(t *testing.T, options clusterOptions, scenario func(t *testing.T, c *cluster, hasTrigger bool)) {
	for _, name := range []string{"trigger", "control"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, startCluster(t, options), name == "trigger")
		})
	}
}

func (c *cluster) createContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) enrolUser(user string) *client {
	c.t.Helper()
	phone := c.installClient(user, "phone", "enrol")
	harness.RequireSuccess(c.t, "Enrol", phone.startInstance(device.Enrol))
	return phone
}

func (c *client) linkDevice(name string) *client {
	c.cluster.t.Helper()
	sibling := c.cluster.installClient(c.user, name, "link")
	harness.RequireSuccess(c.cluster.t, "link "+sibling.String(), sibling.startInstance(c.instance.Load().approveDevice))
	return sibling
}

func (c *client) openDevice() {
	c.cluster.t.Helper()
	harness.RequireSuccess(c.cluster.t, "Open", c.startInstance(harness.OpenStoredDevice))
}

// createGroup returns once each of members has joined.
func (c *client) createGroup(members ...*client) device.GroupID {
	c.cluster.t.Helper()
	id, err := c.instance.Load().CreateGroup(c.cluster.createContext())
	harness.RequireSuccess(c.cluster.t, "CreateGroup", err)
	for _, member := range members {
		c.addMember(id, member.user)
		member.syncGroup(id)
	}
	return id
}

func (c *client) addMember(id device.GroupID, user string) {
	c.cluster.t.Helper()
	_, err := c.instance.Load().AddMembers(c.cluster.createContext(), id, user)
	harness.RequireSuccess(c.cluster.t, fmt.Sprintf("AddMembers(%s) on %s", user, c), err)
}

func (c *client) removeMember(id device.GroupID, user string) {
	c.cluster.t.Helper()
	_, err := c.instance.Load().RemoveMembers(c.cluster.createContext(), id, user)
	harness.RequireSuccess(c.cluster.t, fmt.Sprintf("RemoveMembers(%s) on %s", user, c), err)
}

func (c *client) sendMessage(id device.GroupID, text string) {
	c.cluster.t.Helper()
	_, err := c.instance.Load().Send(c.cluster.createContext(), id, []byte(text))
	harness.RequireSuccess(c.cluster.t, fmt.Sprintf("Send(%q) on %s", text, c), err)
}

func (c *client) syncGroup(id device.GroupID) {
	c.cluster.t.Helper()
	harness.RequireSuccess(c.cluster.t, "SyncGroup on "+c.String(), retryCall(eventTimeout, func() error { return c.instance.Load().SyncGroup(c.cluster.createContext(), id) }))
}

// revokeAsAdministrator returns once the revocation of c is acknowledged and sealed.
func (c *client) revokeAsAdministrator() {
	c.cluster.t.Helper()
	c.stopInstance(false)
	harness.RequireSuccess(c.cluster.t, "RevokeDevice", retryCall(callTimeout, func() error {
		status, err := callAdmin(c.cluster, korvelgrpc.AdminClient.RevokeDevice, &korvelv1.RevokeDeviceRequest{User: c.user, DeviceKey: c.id[:]})
		if !status.GetAcknowledged() || !status.GetSealed() {
			return fmt.Errorf("status {%v}, error %w", status, err)
		}
		return nil
	}))
}

func (c *client) listEvents() (events []device.Event) {
	for _, entry := range copyEntries(c.cluster.history, &c.deliveries) {
		if !slices.ContainsFunc(events, func(event device.Event) bool { return formatEvent(event) == formatEvent(entry.Event) }) {
			events = append(events, entry.Event)
		}
	}
	return events
}

func formatEvents(events []device.Event) string {
	var text strings.Builder
	for _, event := range events {
		text.WriteString("\n\t" + formatEvent(event))
	}
	return text.String()
}

// waitForEvent returns an error that lists the device's events unless one matches within eventTimeout.
func (c *client) waitForEvent(matches func(device.Event) bool) error {
	return retryCall(eventTimeout, func() error {
		if events := c.listEvents(); !slices.ContainsFunc(events, matches) {
			return fmt.Errorf("%s has no such event:%s", c, formatEvents(events))
		}
		return nil
	})
}

func matchKind(kind device.EventKind) func(device.Event) bool {
	return func(event device.Event) bool { return event.Kind == kind }
}

func matchMessage(text string) func(device.Event) bool {
	return func(event device.Event) bool { return string(event.Plaintext) == text }
}

func matchChange(user string, kind device.MemberChangeKind) func(device.Event) bool {
	return func(event device.Event) bool {
		return slices.Contains(event.Changes, device.MemberChange{User: user, Kind: kind})
	}
}
