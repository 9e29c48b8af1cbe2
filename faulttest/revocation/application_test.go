//go:build faulttest

package revocation

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/faulttest/internal/harness"
)

var storeKey = bytes.Repeat([]byte{7}, store.KeyBytes)

// application is one SDK device with its store and the events that it has received.
type application struct {
	*device.Device
	t       *testing.T
	cluster *cluster
	id      device.ID
	// memoryStore, if set, replaces the SQLite store.
	memoryStore *store.Memory
	transport   transport.Config
	config      device.Config

	mutex    sync.Mutex
	events   []device.Event
	logLines []string
}

func (c *cluster) createApplication(user, name string) *application {
	a := &application{t: c.t, cluster: c, transport: transport.Config{Addresses: c.addresses, TLS: c.tls}}
	a.config = device.Config{User: user, Name: name, Logger: slog.New(slog.NewTextHandler(a, nil)), HandleEvent: a.recordEvent}
	a.config.SignIn = func(_ context.Context, nonce string) (string, error) { return c.provider.SignToken(user, nonce), nil }
	c.t.Cleanup(a.closeDevice)
	return a
}

func (c *cluster) enrolUser(user, name string) *application {
	c.t.Helper()
	a := c.createApplication(user, name)
	harness.RequireSuccess(c.t, "enrol "+user, a.startDevice(device.Enrol))
	return a
}

func (a *application) String() string { return a.config.User + "-" + a.config.Name }

func (a *application) Write(line []byte) (int, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.logLines = append(a.logLines, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (a *application) recordEvent(event device.Event) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.events = append(a.events, event)
}

func (a *application) createContext() context.Context { return harness.CreateContext(a.t, callTimeout) }

func (a *application) getStorePath() string { return a.cluster.buildPath("%s.db", a) }

func (a *application) startDevice(start func(context.Context, device.Config) (*device.Device, error)) (err error) {
	if a.memoryStore != nil {
		a.config.Store = a.memoryStore
	} else if a.config.Store, err = store.OpenSQLite(a.getStorePath(), storeKey); err != nil {
		return err
	}
	a.config.Client = transport.Dial(a.transport)
	if a.Device, err = start(a.createContext(), a.config); err != nil {
		a.closeDevice()
		return err
	}
	a.id = a.ID()
	return nil
}

func (a *application) openDevice() {
	a.t.Helper()
	harness.RequireSuccess(a.t, "open "+a.String(), a.startDevice(harness.OpenStoredDevice))
}

func (a *application) isOpen() bool { return a.config.Client != nil }

func (a *application) closeDevice() {
	if !a.isOpen() {
		return
	}
	if a.Device != nil {
		_ = a.Close()
	}
	a.config.Client.Close()
	_ = a.config.Store.Close()
	a.config.Client = nil
}

func (a *application) syncAndClose(groups ...device.GroupID) {
	a.t.Helper()
	for _, group := range groups {
		harness.RequireSuccess(a.t, "sync a group on "+a.String(), a.SyncGroup(a.createContext(), group))
	}
	harness.RequireSuccess(a.t, "sync "+a.String(), a.Sync(a.createContext()))
	a.closeDevice()
}

// approveNewDevice links the device of config.
func (a *application) approveNewDevice(ctx context.Context, config device.Config) (*device.Device, error) {
	return harness.LinkDevice(ctx, a.Device, config)
}

func (a *application) linkDevice(name string) *application {
	a.t.Helper()
	sibling := a.cluster.createApplication(a.config.User, name)
	harness.RequireSuccess(a.t, "link "+sibling.String(), sibling.startDevice(a.approveNewDevice))
	return sibling
}

func (a *application) listEvents(group device.GroupID) (events []device.Event) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, event := range a.events {
		if event.Group == group {
			events = append(events, event)
		}
	}
	return events
}

func (a *application) hasMessage(group device.GroupID, text string) bool {
	return slices.ContainsFunc(a.listEvents(group), func(event device.Event) bool { return string(event.Plaintext) == text })
}

func (a *application) describeEvents(group device.GroupID) string {
	var parts []string
	for _, event := range a.listEvents(group) {
		switch event.Kind {
		case device.EventMessage:
			parts = append(parts, fmt.Sprintf("%d:%q", event.Sequence, event.Plaintext))
		case device.EventGap:
			parts = append(parts, fmt.Sprintf("%d-%d:gap", event.Sequence, event.LastSequence))
		case device.EventMembersChanged:
			parts = append(parts, fmt.Sprintf("%d:%v", event.Sequence, event.Changes))
		default:
			parts = append(parts, fmt.Sprintf("%d:%s", event.Sequence, event.Kind))
		}
	}
	return fmt.Sprint(parts[max(0, len(parts)-24):])
}

func (a *application) describeLog() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return strings.Join(a.logLines[max(0, len(a.logLines)-3):], "\n")
}

func (a *application) createGroup(users ...string) device.GroupID {
	a.t.Helper()
	group, err := a.CreateGroup(a.createContext())
	harness.RequireSuccess(a.t, "create a group", err)
	_, err = a.AddMembers(a.createContext(), group, users...)
	harness.RequireSuccess(a.t, fmt.Sprint(a, " adds ", users), err)
	return group
}

func (a *application) sendMessage(group device.GroupID, text string) device.Position {
	a.t.Helper()
	position, err := a.Send(a.createContext(), group, []byte(text))
	harness.RequireSuccess(a.t, fmt.Sprintf("%s sends %q", a, text), err)
	return position
}

func (a *application) waitForMessage(group device.GroupID, text string) error {
	return retryCall(callTimeout, func() error {
		if !a.hasMessage(group, text) {
			return fmt.Errorf("%s lacks message %q, and has the events %s", a, text, a.describeEvents(group))
		}
		return nil
	})
}

func (a *application) buildCommandArguments(arguments ...string) []string {
	c := a.cluster
	return append([]string{"device", "--profile", c.buildPath("profile.json"), "--key-file", c.buildPath("store.key"), "--store", a.getStorePath()}, arguments...)
}

// runDeviceCommand runs `korvel device` on the store of the closed application a, and requires exit code 0.
func (a *application) runDeviceCommand(arguments ...string) (output string) {
	a.t.Helper()
	output, err := a.cluster.runCommand(3*callTimeout, a.buildCommandArguments(arguments...)...)
	harness.RequireSuccess(a.t, fmt.Sprint("korvel device ", arguments), err)
	return output
}

func (a *application) createGroups(count int, users ...string) []device.GroupID {
	a.t.Helper()
	groups := make([]device.GroupID, count)
	harness.RequireSuccess(a.t, "create the groups", runParallel(count, func(index int) (err error) {
		if groups[index], err = a.CreateGroup(a.createContext()); err == nil {
			_, err = a.AddMembers(a.createContext(), groups[index], users...)
		}
		return err
	}))
	return groups
}

func (a *application) sendToGroups(groups []device.GroupID, text string) {
	a.t.Helper()
	harness.RequireSuccess(a.t, "send "+text, runParallel(len(groups), func(index int) error {
		_, err := a.Send(a.createContext(), groups[index], []byte(text))
		return err
	}))
}

// countGroupsWithMember returns in how many of groups user has a leaf.
func (a *application) countGroupsWithMember(groups []device.GroupID, user string) (count int) {
	a.t.Helper()
	harness.RequireSuccess(a.t, "sync "+a.String(), a.Sync(a.createContext()))
	for _, group := range groups {
		if members, _ := a.ListMembers(group); slices.Contains(members, user) {
			count++
		}
	}
	return count
}

func runParallel(count int, call func(index int) error) error {
	var calls errgroup.Group
	calls.SetLimit(32)
	for index := range count {
		calls.Go(func() error { return call(index) })
	}
	return calls.Wait()
}
