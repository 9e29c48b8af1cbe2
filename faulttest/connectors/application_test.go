//go:build faulttest

package connectors

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// person is an identity at a provider. Changing claims changes the tokens of all of the person's devices.
type person struct {
	provider *harness.Provider
	claims   claims
}

func (c *cluster) createPerson(subject, name string) *person {
	return &person{c.provider, claims{"sub": subject, "email": name}}
}

// application is a device of the public SDK, with the messages that it has received.
type application struct {
	*device.Device
	cluster   *cluster
	person    *person
	transport transport.Config
	config    device.Config

	mutex    sync.Mutex
	messages []string
	// beforeSignIn, if set, models the time that the user spends at the provider.
	beforeSignIn func(context.Context) error
}

func (c *cluster) installApplication(owner *person, name string) *application {
	a := &application{cluster: c, person: owner, transport: transport.Config{Addresses: c.addresses, TLS: c.tls}}
	a.config = device.Config{User: owner.claims["email"].(string), Name: name, HandleEvent: a.recordEvent}
	a.config.SignIn = func(ctx context.Context, nonce string) (string, error) {
		if a.beforeSignIn != nil {
			if err := a.beforeSignIn(ctx); err != nil {
				return "", err
			}
		}
		return owner.provider.SignClaims(claims{"nonce": nonce}, owner.claims), nil
	}
	c.t.Cleanup(a.closeDevice)
	return a
}

func (c *cluster) enrolPerson(owner *person, name string) *application {
	c.t.Helper()
	a := c.installApplication(owner, name)
	harness.RequireSuccess(c.t, "enrol "+a.config.User, a.startDevice(device.Enrol))
	return a
}

func (c *cluster) enrolUser(user, name string) *application {
	c.t.Helper()
	return c.enrolPerson(c.createPerson("subject of "+user, user), name)
}

func (a *application) createContext() context.Context {
	return harness.CreateContext(a.cluster.t, callTimeout)
}

func (a *application) startDevice(start func(context.Context, device.Config) (*device.Device, error)) (err error) {
	a.config.Store, a.config.Client = store.NewMemory(), transport.Dial(a.transport)
	if a.Device, err = start(harness.CreateContext(a.cluster.t, 2*callTimeout), a.config); err != nil {
		a.closeDevice()
	}
	return err
}

func (a *application) closeDevice() {
	if a.Device != nil {
		_ = a.Close()
	}
	if a.config.Client != nil {
		a.config.Client.Close()
	}
	a.config.Client = nil
}

func (a *application) approveNewDevice(ctx context.Context, config device.Config) (*device.Device, error) {
	return harness.LinkDevice(ctx, a.Device, config)
}

func (a *application) linkDevice(name string) *application {
	a.cluster.t.Helper()
	sibling := a.cluster.installApplication(a.person, name)
	harness.RequireSuccess(a.cluster.t, "link "+name, sibling.startDevice(a.approveNewDevice))
	return sibling
}

// readState returns the device's state as korvel admin reports it, such as "ACTIVE" or "REVOKED".
func (a *application) readState() string {
	var summary struct{ Devices []struct{ Key, State string } }
	harness.RequireSuccess(a.cluster.t, "decode the devices", json.Unmarshal([]byte(a.cluster.requireAdmin("--json", "devices", a.User())), &summary))
	for _, entry := range summary.Devices {
		if entry.Key == a.ID().String() {
			return entry.State
		}
	}
	return ""
}

func (a *application) recordEvent(event device.Event) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if event.Kind == device.EventMessage {
		a.messages = append(a.messages, string(event.Plaintext))
	}
}

func (a *application) waitForMessage(timeout time.Duration, text string) bool {
	return waitUntil(timeout, func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return slices.Contains(a.messages, text)
	})
}

func (a *application) requireMessage(text string) {
	a.cluster.t.Helper()
	if !a.waitForMessage(callTimeout, text) {
		a.cluster.t.Fatalf("device %q of user %q did not receive %q", a.config.Name, a.User(), text)
	}
}

// createGroup returns once the devices of members have joined.
func (a *application) createGroup(members ...*application) device.GroupID {
	t := a.cluster.t
	t.Helper()
	group, err := a.CreateGroup(a.createContext())
	harness.RequireSuccess(t, "CreateGroup", err)
	for _, member := range members {
		a.addMember(group, member)
	}
	return group
}

func (a *application) addMember(group device.GroupID, member *application) {
	t := a.cluster.t
	t.Helper()
	_, err := a.AddMembers(a.createContext(), group, member.User())
	harness.RequireSuccess(t, "AddMembers", err)
	harness.RequireSuccess(t, "SyncGroup", member.SyncGroup(a.createContext(), group))
}

func (a *application) sendMessage(group device.GroupID, text string) {
	a.cluster.t.Helper()
	_, err := a.Send(a.createContext(), group, []byte(text))
	harness.RequireSuccess(a.cluster.t, fmt.Sprintf("send %q", text), err)
}

type claims = map[string]any
