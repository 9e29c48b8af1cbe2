package mobile_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/mobile"
)

var (
	cluster  *localcluster.Cluster
	storeKey = []byte(strings.Repeat("k", 32))
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	cluster = requireValue(localcluster.Start(context.Background(), localcluster.Options{}))
	m.Run()
	if err := cluster.Close(); err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[T any](_ T, err error) error { return err }

func requireCode(t testing.TB, expected string, err error) {
	t.Helper()
	if code := mobile.GetErrorCode(err); code != expected {
		t.Fatalf("error %v has code %q, expected %q", err, code, expected)
	}
}

type signInFunc func(nonce string) (string, error)

func (f signInFunc) RequestIDToken(_ *mobile.Cancellation, nonce string) (string, error) {
	return f(nonce)
}

type codeChannel chan string

func (c codeChannel) ShowCode(code string) { c <- code }

type testDevice struct {
	*mobile.Device
	config *mobile.Config
	user   string
}

func newDevice(t testing.TB, user string) testDevice {
	config := &mobile.Config{
		Addresses:        strings.Join(cluster.ClientAddresses(), " "),
		RootCertificates: string(requireValue(os.ReadFile(cluster.CACertificatePath()))),
		StorePath:        filepath.Join(t.TempDir(), "store"),
		SignIn:           signInFunc(func(nonce string) (string, error) { return cluster.SignIn(user)(t.Context(), nonce) }),
	}
	return testDevice{config: config, user: user}.shareStore(t)
}

// shareStore returns another Device with the configuration of d.
func (d testDevice) shareStore(t testing.TB) testDevice {
	d.Device = requireValue(mobile.CreateDevice(d.config, storeKey))
	t.Cleanup(func() { requireCode(t, "", d.EnterBackground()) })
	return d
}

func enrolDevice(t testing.TB) testDevice {
	d := newDevice(t, strings.ToLower(rand.Text()))
	requireCode(t, "", d.Enrol(nil, d.user, "laptop"))
	return d
}

func (d testDevice) createGroup(t testing.TB, member testDevice) string {
	groupID, users := requireValue(d.CreateGroup(nil)), &mobile.StringList{}
	users.Add(member.user)
	requireValue(d.AddMembers(nil, groupID, users))
	return groupID
}

func (d testDevice) acknowledgeEvent(event *mobile.Event) error {
	events := &mobile.EventList{}
	events.Add(event)
	return d.Acknowledge(events)
}

// receiveEvent acknowledges the events before the next one of kind.
func (d testDevice) receiveEvent(t *testing.T, kind string) *mobile.Event {
	t.Helper()
	for {
		event := requireValue(d.Receive(nil))
		if event.Kind == kind {
			return event
		}
		requireCode(t, "", d.acknowledgeEvent(event))
	}
}

func (d testDevice) receiveMessage(t *testing.T, expected string) *mobile.Event {
	t.Helper()
	event := d.receiveEvent(t, mobile.EventMessage)
	if string(event.Plaintext) != expected || event.UnixMs == 0 {
		t.Fatalf("received %q at %d, expected %q with a time", event.Plaintext, event.UnixMs, expected)
	}
	return event
}

func requireOnlyItem(t *testing.T, expected string, list *mobile.StringList) {
	t.Helper()
	if first, _ := list.Get(0); list.Size() != 1 || first != expected {
		t.Fatalf("%d items start with %q, expected only %q", list.Size(), first, expected)
	}
}

func TestMembersAreListedAndRemoved(t *testing.T) {
	owner, member := enrolDevice(t), enrolDevice(t)
	groupID := owner.createGroup(t, member)
	requireOnlyItem(t, groupID, requireValue(owner.ListGroups()))
	event := owner.receiveEvent(t, mobile.EventMembersChanged)
	expected := mobile.MemberChange{User: requireValue(member.GetUser()), Kind: "added"}
	if first := requireValue(event.Changes.Get(0)); event.Changes.Size() != 1 || *first != expected {
		t.Fatalf("%d changes start with %+v, expected only %+v", event.Changes.Size(), first, expected)
	}

	member.receiveEvent(t, mobile.EventJoined)
	users := &mobile.StringList{}
	users.Add(member.user)
	requireValue(owner.RemoveMembers(nil, groupID, users))
	member.receiveEvent(t, mobile.EventRemoved)
	requireOnlyItem(t, owner.user, requireValue(owner.ListMembers(groupID)))

	requireCode(t, "", owner.LeaveGroup(nil, groupID))
	owner.receiveEvent(t, mobile.EventRemoved)
}

func TestLinkedPhoneRevokesTheLaptopAndUndoesItsChanges(t *testing.T) {
	laptop, mallory := enrolDevice(t), enrolDevice(t)
	phone := newDevice(t, laptop.user)
	codes, linked := make(codeChannel), make(chan error)
	go func() { linked <- phone.Link(nil, phone.user, "phone", codes) }()
	requireValue(laptop.ApproveLink(nil, <-codes))
	requireCode(t, "", <-linked)
	groupID, laptopID := laptop.createGroup(t, mallory), requireValue(laptop.GetDeviceID())
	requireValue(laptop.Send(nil, groupID, []byte("hello")))
	event := phone.receiveMessage(t, "hello")
	mallory.receiveMessage(t, "hello")
	if summary := requireValue(requireValue(phone.ListGroupSummaries()).Get(0)); summary.GroupID != groupID || summary.SomeMembers.Size() != 2 {
		t.Fatalf("the summary is %+v, expected both members of group %s", summary, groupID)
	}
	own, seen := requireValue(phone.GetSafetyNumber(nil, phone.user)), requireValue(mallory.GetSafetyNumber(nil, phone.user))
	if own.Digits != seen.Digits || seen.MismatchedGroupIDs.Size() > 0 {
		t.Fatalf("the safety numbers are %+v and %+v, expected equal ones", own, seen)
	}

	requireValue(phone.Revoke(nil, laptopID))
	if change := phone.receiveEvent(t, mobile.EventDeviceRevoked).Device; change.DeviceID != laptopID {
		t.Fatalf("the event names %+v, expected the laptop", change)
	}
	if status := requireValue(phone.WatchRevocation(nil, laptopID, nil)); !status.Done || !status.Enforced {
		t.Fatalf("status is %+v, expected enforced and done", status)
	}
	if status := requireValue(phone.GetRevocation(nil, laptopID)); status.RefreshedCount != 1 {
		t.Fatalf("status is %+v, expected 1 refreshed group", status)
	}
	if count := requireValue(phone.ListDevices(nil)).Size(); count != 2 {
		t.Fatalf("the account has %d devices, expected 2", count)
	}
	changes := requireValue(phone.ListMembershipChanges(nil, laptopID, 0))
	if first := requireValue(changes.Get(0)); changes.Size() != 1 || first.State != "undoable" {
		t.Fatalf("%d changes start with %+v, expected 1 undoable change", changes.Size(), first)
	}
	sent := requireValue(phone.ListSentMessages(nil, laptopID, event.UnixMs))
	expected := mobile.SentMessage{GroupID: groupID, Sequence: event.Sequence, Epoch: event.Epoch, UnixMs: event.UnixMs}
	if first := requireValue(sent.Get(0)); sent.Size() != 1 || *first != expected {
		t.Fatalf("%d messages start with %+v, expected only %+v", sent.Size(), first, expected)
	}
	change := requireValue(requireValue(phone.UndoAllMembershipChanges(nil, laptopID, 0)).Get(0))
	if change.User != mallory.user || change.GroupID != groupID || change.Kind != "added" || change.State != "undone" {
		t.Fatalf("change is %+v, expected the undone addition of %s", change, mallory.user)
	}

	var err error
	for err == nil {
		_, err = laptop.Receive(nil)
	}
	requireCode(t, mobile.ErrorRevoked, err)
	requireCode(t, "", laptop.EnterBackground())
	requireCode(t, mobile.ErrorRevoked, laptop.EnterForeground())
	requireCode(t, "", phone.RequestErasure(nil, laptopID))
	for err = laptop.EnterForeground(); mobile.GetErrorCode(err) == mobile.ErrorRevoked; { // A check can time out.
		err = laptop.EnterForeground()
	}
	requireCode(t, mobile.ErrorErased, err)
	if erasure := requireValue(requireValue(phone.ListDevices(nil)).Get(0)).Erasure; erasure.RequestedBy != requireValue(phone.GetDeviceID()) {
		t.Fatalf("the erasure is %+v, expected one that the phone has requested", erasure)
	}
	requireCode(t, "", laptop.Erase())
	requireCode(t, mobile.ErrorNotEnrolled, laptop.EnterForeground())

	requireCode(t, mobile.ErrorApprovalRequired, laptop.Recover(nil, laptop.user, "laptop", nil))
	go func() { linked <- laptop.Recover(nil, laptop.user, "laptop", codes) }()
	requireCode(t, "", phone.ApproveRecovery(nil, <-codes))
	requireCode(t, "", <-linked)
}

func TestExtensionReadsTheStoreOfAnApplicationInTheBackground(t *testing.T) {
	application, sender := enrolDevice(t), enrolDevice(t)
	extension, groupID := application.shareStore(t), sender.createGroup(t, application)
	requireValue(sender.Send(nil, groupID, []byte("first")))
	first := application.receiveMessage(t, "first")
	requireCode(t, "", application.acknowledgeEvent(first))
	requireCode(t, mobile.ErrorStoreInUse, extension.EnterForeground())

	requireCode(t, "", application.EnterBackground())
	requireCode(t, mobile.ErrorBackground, application.Sync(nil))
	requireValue(sender.SendWithKey(nil, groupID, []byte("second"), "key"))
	requireCode(t, "", extension.EnterForeground())
	extension.receiveMessage(t, "second")
	requireCode(t, mobile.ErrorStoreInUse, application.EnterForeground())
	requireCode(t, "", extension.EnterBackground())

	requireCode(t, "", application.EnterForeground())
	requireCode(t, "", application.acknowledgeEvent(first))
	second := application.receiveMessage(t, "second")

	// An event can be acknowledged after the store has been reopened.
	requireCode(t, "", errors.Join(application.EnterBackground(), application.EnterForeground()))
	requireCode(t, "", application.acknowledgeEvent(second))
	requireValue(sender.Send(nil, groupID, []byte("third")))
	application.receiveMessage(t, "third")
}

func TestConcurrentStateChangesEndCallsAndReleaseTheStore(t *testing.T) {
	d := enrolDevice(t)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			foregroundErr := d.EnterForeground()
			workers.Go(func() {
				if _, err := d.Receive(nil); mobile.GetErrorCode(err) != mobile.ErrorBackground {
					t.Errorf("Receive returned %v, expected ErrorBackground", err)
				}
			})
			if err := errors.Join(foregroundErr, d.EnterBackground()); err != nil {
				t.Error(err)
			}
		})
	}
	workers.Wait()
	requireCode(t, "", d.shareStore(t).EnterForeground())
}

func TestBlockedSignInIsInterrupted(t *testing.T) {
	d, started := newDevice(t, "kofi"), make(chan struct{})
	d.config.SignIn = signInFunc(func(string) (string, error) {
		started <- struct{}{}
		<-t.Context().Done()
		return "", t.Context().Err()
	})
	d = d.shareStore(t)
	cancellation, result := mobile.NewCancellation(0), make(chan error)
	go func() { result <- d.Enrol(cancellation, d.user, "phone") }()
	<-started
	cancellation.Cancel()
	requireCode(t, mobile.ErrorCancelled, <-result)

	go func() { result <- d.Enrol(nil, d.user, "phone") }()
	<-started
	requireCode(t, mobile.ErrorNotEnrolled, d.EnterForeground())
	requireCode(t, "", d.EnterBackground())
	requireCode(t, mobile.ErrorBackground, <-result)
}

func TestErrorCodes(t *testing.T) {
	d := enrolDevice(t)
	requireCode(t, mobile.ErrorTimeout, getError(d.Receive(mobile.NewCancellation(1))))
	requireCode(t, mobile.ErrorAlreadyEnrolled, d.Enrol(nil, d.user, "phone"))
	requireCode(t, mobile.ErrorUnknown, errors.New("other: error"))
	for _, err := range []error{
		getError(mobile.CreateDevice(nil, storeKey)),
		getError(mobile.CreateDevice(d.config, nil)),
		getError(mobile.CreateDevice(&mobile.Config{StorePath: d.config.StorePath}, storeKey)),
		getError(d.Send(nil, "xyz", nil)),
		getError(d.Revoke(nil, "00")),
		getError(requireValue(d.ListDevices(nil)).Get(1)),
		getError(mobile.CreateDevice(&mobile.Config{StorePath: "store", Addresses: "a:1,b:1"}, storeKey)),
		getError(mobile.CreateDevice(&mobile.Config{StorePath: "store", Addresses: "a:1", RootKey: "AAAA"}, storeKey)),
		getError(d.DecideReview(nil, nil, nil, nil)),
		getError(d.AddMembers(nil, "", nil)),
		d.acknowledgeEvent(nil), newDevice(t, d.user).Link(nil, d.user, "phone", nil),
	} {
		requireCode(t, mobile.ErrorInvalidArgument, err)
	}
	requireCode(t, "", d.EnterBackground())
	requireCode(t, mobile.ErrorWrongKey, requireValue(mobile.CreateDevice(d.config, make([]byte, 32))).EnterForeground())

	d = newDevice(t, "ama")
	d.config.SignIn = signInFunc(func(string) (string, error) { return "", errors.New("dismissed") })
	requireCode(t, mobile.ErrorSignIn, d.shareStore(t).Enrol(nil, d.user, "phone"))
}

func TestAnotherRootKeyIsRefused(t *testing.T) {
	d := newDevice(t, "yaw")
	d.config.RootKey = base64.StdEncoding.EncodeToString(make([]byte, 32))
	if err := d.shareStore(t).Enrol(nil, d.user, "phone"); err == nil || !strings.Contains(err.Error(), "root") {
		t.Fatalf("Enrol returned %v, expected an error that names the root key", err)
	}
}
