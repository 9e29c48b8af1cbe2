//go:build faulttest

package operator

import (
	"bytes"
	"context"
	"errors"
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

var storeKey = bytes.Repeat([]byte{7}, store.KeyBytes)

// application is an installation of a messenger: a device, its store and the events that it has shown.
type application struct {
	*device.Device
	t         *testing.T
	cluster   *cluster
	transport transport.Config
	config    device.Config
	receiver  sync.WaitGroup

	mutex    sync.Mutex
	events   []device.Event
	logLines []string
}

func (c *cluster) installApplication(user, name string) *application {
	a := &application{t: c.t, cluster: c, transport: transport.Config{Addresses: c.addresses, TLS: c.buildTLSConfig()}}
	a.config = device.Config{User: user, Name: name, Logger: slog.New(slog.NewTextHandler(a, nil))}
	a.config.SignIn = func(_ context.Context, nonce string) (string, error) {
		return c.provider.SignToken(user, nonce), nil
	}
	a.config.ShowRecoveryCode = func(code string) { _, _ = c.runAdmin("approve-recovery", user, code) }
	c.t.Cleanup(func() {
		if a.closeDevice(); c.t.Failed() && len(a.logLines) > 0 {
			c.t.Logf("%s logged %d lines, the last: %s", a, len(a.logLines), a.logLines[len(a.logLines)-1])
		}
	})
	return a
}

func (c *cluster) enrolUser(user, name string) *application {
	c.t.Helper()
	a := c.installApplication(user, name)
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

func (a *application) createContext() context.Context { return harness.CreateContext(a.t, callTimeout) }

func (a *application) openStoreAndClient() {
	a.t.Helper()
	disk, err := store.OpenSQLite(a.cluster.buildPath("%s.db", a), storeKey)
	harness.RequireSuccess(a.t, "open the store", err)
	a.config.Store, a.config.Client = disk, transport.Dial(a.transport)
}

func (a *application) startDevice(start func(context.Context, device.Config) (*device.Device, error)) (err error) {
	a.t.Helper()
	a.openStoreAndClient()
	if a.Device, err = start(a.createContext(), a.config); err != nil {
		a.closeDevice()
		return err
	}
	a.receiver.Go(a.receiveEvents)
	return nil
}

func (a *application) openDevice() *application {
	a.t.Helper()
	harness.RequireSuccess(a.t, "open "+a.String(), a.startDevice(harness.OpenStoredDevice))
	return a
}

func (a *application) closeDevice() {
	if a.Device != nil {
		_ = a.Close()
		a.receiver.Wait()
	}
	if a.config.Client != nil {
		a.config.Client.Close()
		_ = a.config.Store.Close()
	}
	a.config.Client, a.config.Store = nil, nil
}

// approveNewDevice links the device of config.
func (a *application) approveNewDevice(ctx context.Context, config device.Config) (*device.Device, error) {
	return harness.LinkDevice(ctx, a.Device, config)
}

func (a *application) linkDevice(name string) *application {
	a.t.Helper()
	sibling := a.cluster.installApplication(a.config.User, name)
	harness.RequireSuccess(a.t, "link "+sibling.String(), sibling.startDevice(a.approveNewDevice))
	return sibling
}

func (a *application) revokeDevice(id device.ID) error {
	ctx := a.createContext()
	if _, err := a.Revoke(ctx, id); err != nil {
		return fmt.Errorf("Revoke: %w", err)
	}
	if status, err := a.WatchRevocation(ctx, id, nil); err != nil {
		return fmt.Errorf("WatchRevocation: status {%v}: %w", status, err)
	}
	return nil
}

// receiveEvents acknowledges in batches, and drops the events that a restart repeats.
func (a *application) receiveEvents() {
	type eventKey struct {
		group    device.GroupID
		sequence uint64
		kind     device.EventKind
		text     string
	}
	isShown := map[eventKey]bool{}
	for _, event := range a.copyEvents() {
		isShown[eventKey{event.Group, event.Sequence, event.Kind, string(event.Plaintext)}] = true
	}
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	for a.Err() == nil {
		var batch []device.Event
		for event, err := a.Receive(context.Background()); err == nil; event, err = a.Receive(cancelled) {
			batch = append(batch, event)
			if !isShown[eventKey{event.Group, event.Sequence, event.Kind, string(event.Plaintext)}] {
				a.mutex.Lock()
				a.events = append(a.events, event)
				a.mutex.Unlock()
			}
		}
		_ = a.Acknowledge(batch...)
	}
}

func (a *application) copyEvents() []device.Event {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clip(a.events)
}

func (a *application) listEvents(group device.GroupID, kind device.EventKind) (events []device.Event) {
	for _, event := range a.copyEvents() {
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
	var parts []string
	for _, event := range a.copyEvents() {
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
	return fmt.Sprintf("%d events, ending %v", len(parts), parts[max(0, len(parts)-16):])
}

func (a *application) createGroup(users ...string) device.GroupID {
	a.t.Helper()
	group, err := a.CreateGroup(a.createContext())
	harness.RequireSuccess(a.t, "create a group", err)
	if len(users) > 0 {
		a.addMembers(group, users...)
	}
	return group
}

func (a *application) addMembers(group device.GroupID, users ...string) {
	a.t.Helper()
	_, err := a.AddMembers(a.createContext(), group, users...)
	harness.RequireSuccess(a.t, fmt.Sprint(a, " adds ", users), err)
}

func (a *application) removeMembers(group device.GroupID, users ...string) {
	a.t.Helper()
	_, err := a.RemoveMembers(a.createContext(), group, users...)
	harness.RequireSuccess(a.t, fmt.Sprint(a, " removes ", users), err)
}

func (a *application) updateLeaf(group device.GroupID) {
	a.t.Helper()
	_, err := a.UpdateLeaf(a.createContext(), group)
	harness.RequireSuccess(a.t, fmt.Sprint(a, " updates its leaf"), err)
}

func (a *application) sendMessages(group device.GroupID, texts ...string) []string {
	a.t.Helper()
	for _, text := range texts {
		_, err := a.Send(a.createContext(), group, []byte(text))
		harness.RequireSuccess(a.t, fmt.Sprintf("%s sends %.16q", a, text), err)
	}
	return texts
}

// expectMessages waits until the application has shown exactly texts, in order.
func (a *application) expectMessages(group device.GroupID, texts ...string) {
	a.t.Helper()
	a.expectMessagesWithin(callTimeout, group, texts...)
}

func (a *application) expectMessagesWithin(timeout time.Duration, group device.GroupID, texts ...string) {
	a.t.Helper()
	a.expectCondition(timeout, group, fmt.Sprintf("exactly the %d messages", len(texts)), func() bool { return slices.Equal(a.listMessages(group), texts) })
}

func (a *application) expectEvent(group device.GroupID, kind device.EventKind) {
	a.t.Helper()
	a.expectCondition(callTimeout, group, "the event "+kind.String(), func() bool { return len(a.listEvents(group, kind)) > 0 })
}

func (a *application) expectCondition(timeout time.Duration, group device.GroupID, expected string, isMet func() bool) {
	a.t.Helper()
	harness.ExpectSuccess(a.t, a.String(), retryCall(timeout, func() error {
		if !isMet() {
			return fmt.Errorf("expected %s, got %s", expected, a.describeEvents(group))
		}
		return nil
	}))
}

// expectMessage waits until the application has shown text.
func (a *application) expectMessage(group device.GroupID, text string) {
	a.t.Helper()
	a.expectCondition(callTimeout, group, fmt.Sprintf("the message %q", text), func() bool { return slices.Contains(a.listMessages(group), text) })
}

// expectLockout opens the store of a revoked device, which must neither send nor read a new message of sender.
func (a *application) expectLockout(sender *application, group device.GroupID) {
	a.t.Helper()
	const text = "sent after the revocation"
	a.openDevice()
	if _, err := a.Send(a.createContext(), group, []byte("from a revoked device")); !errors.Is(err, device.ErrRevoked) {
		a.t.Errorf("Send of the revoked device %s returned %v, expected ErrRevoked", a, err)
	}
	sender.sendMessages(group, text)
	time.Sleep(2 * time.Second)
	if slices.Contains(a.listMessages(group), text) {
		a.t.Errorf("the revoked device %s decrypted %q; korvel admin devices prints:\n%s", a, text, a.cluster.requireAdmin("devices", a.config.User))
	}
}
