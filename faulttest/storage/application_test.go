//go:build faulttest

package storage

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// application is a device with its store and the events that it has received.
type application struct {
	*device.Device
	t         *testing.T
	cluster   *cluster
	addresses []string
	config    device.Config

	mutex       sync.Mutex
	events      []device.Event
	lastLogLine string
}

func (c *cluster) installApplication(user, name string) *application {
	a := &application{t: c.t, cluster: c, addresses: c.listAddresses()}
	a.config = device.Config{User: user, Name: name, Store: store.NewMemory(), Logger: slog.New(slog.NewTextHandler(a, nil)), HandleEvent: a.recordEvent}
	a.config.SignIn = func(_ context.Context, nonce string) (string, error) { return c.provider.SignToken(user, nonce), nil }
	c.t.Cleanup(a.closeDevice)
	return a
}

func (c *cluster) enrolUser(user string) *application {
	c.t.Helper()
	a := c.installApplication(user, "phone")
	a.dialCluster()
	var err error
	a.Device, err = device.Enrol(a.createContext(), a.config)
	harness.RequireSuccess(c.t, "enrol "+user, err)
	return a
}

func (a *application) linkDevice(name string) *application {
	a.t.Helper()
	sibling := a.cluster.installApplication(a.config.User, name)
	sibling.dialCluster()
	link, err := device.BeginLink(a.createContext(), sibling.config)
	harness.RequireSuccess(a.t, "begin a link", err)
	defer link.Close()
	_, err = a.ApproveLink(a.createContext(), link.Code())
	harness.RequireSuccess(a.t, "approve a link", err)
	sibling.Device, err = link.Wait(a.createContext())
	harness.RequireSuccess(a.t, "finish a link", err)
	return sibling
}

func (a *application) dialCluster() {
	a.config.Client = transport.Dial(transport.Config{Addresses: a.addresses, TLS: a.cluster.tls, Observe: a.cluster.observeAttempt})
}

func (a *application) openDevice() {
	a.t.Helper()
	a.dialCluster()
	var err error
	a.Device, err = device.Open(a.config)
	harness.RequireSuccess(a.t, "open a device", err)
}

func (a *application) restrictToNodes(ids ...int) {
	a.closeDevice()
	a.addresses = nil
	for _, id := range ids {
		a.addresses = append(a.addresses, a.cluster.listAddresses()[id-1])
	}
	a.openDevice()
}

func (a *application) closeDevice() {
	if a.Device != nil {
		_ = a.Close()
	}
	if a.config.Client != nil {
		a.config.Client.Close()
	}
	a.Device, a.config.Client = nil, nil
}

// Write receives the device's log.
func (a *application) Write(line []byte) (int, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lastLogLine = strings.TrimSpace(string(line))
	return len(line), nil
}

// recordEvent drops the padding of a message.
func (a *application) recordEvent(event device.Event) {
	event.Plaintext = []byte(strings.TrimRight(string(event.Plaintext), "."))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.events = append(a.events, event)
}

func (a *application) createContext() context.Context { return harness.CreateContext(a.t, callTimeout) }

func (a *application) listEvents(group device.GroupID, kind device.EventKind) (events []device.Event) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, event := range a.events {
		if event.Group == group && event.Kind == kind {
			events = append(events, event)
		}
	}
	return events
}

func (a *application) listMessages(group device.GroupID) (texts []string) {
	for _, event := range a.listEvents(group, device.EventMessage) {
		texts = append(texts, string(event.Plaintext))
	}
	return texts
}

func (a *application) describeEvents(group device.GroupID) string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var parts []string
	for _, event := range a.events {
		switch {
		case event.Group != group:
		case event.Kind == device.EventMessage:
			parts = append(parts, fmt.Sprintf("%d:%.16q", event.Sequence, event.Plaintext))
		case event.Kind == device.EventGap:
			parts = append(parts, fmt.Sprintf("%d-%d:gap", event.Sequence, event.LastSequence))
		default:
			parts = append(parts, fmt.Sprintf("%d:%s", event.Sequence, event.Kind))
		}
	}
	return fmt.Sprintf("%d events, ending %v; last log line: %s", len(parts), parts[max(0, len(parts)-12):], a.lastLogLine)
}

// createGroup returns when each of members has joined.
func (a *application) createGroup(members ...*application) device.GroupID {
	a.t.Helper()
	group, err := a.CreateGroup(a.createContext())
	harness.RequireSuccess(a.t, "create a group", err)
	for _, member := range members {
		_, err := a.AddMembers(a.createContext(), group, member.config.User)
		harness.RequireSuccess(a.t, "add a member", err)
		harness.RequireSuccess(a.t, "sync the member", member.Sync(a.createContext()))
	}
	return group
}

func (a *application) sendMessage(timeout time.Duration, group device.GroupID, text string, paddingBytes int) (device.Position, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return a.Send(ctx, group, []byte(text+strings.Repeat(".", paddingBytes)))
}

func (a *application) sendMessages(group device.GroupID, prefix string, count, paddingBytes int) (texts []string) {
	a.t.Helper()
	for index := range count {
		texts = append(texts, fmt.Sprint(prefix, " ", index))
		_, err := a.sendMessage(callTimeout, group, texts[index], paddingBytes)
		harness.RequireSuccess(a.t, "send "+texts[index], err)
	}
	return texts
}

// expectMessages waits until the application has received exactly texts, in order.
func (a *application) expectMessages(timeout time.Duration, group device.GroupID, texts []string) {
	a.t.Helper()
	if err := retryCall(timeout, func() error {
		if received := a.listMessages(group); !slices.Equal(received, texts) {
			return fmt.Errorf("received %d of %d acknowledged messages: %s", len(received), len(texts), a.describeEvents(group))
		}
		return nil
	}); err != nil {
		a.t.Errorf("%s, after %v: %v", a.config.User, timeout, err)
	}
}
