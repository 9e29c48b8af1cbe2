package mobile_test

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"korvel.example/korvel/internal/localcluster"
	"korvel.example/korvel/mobile"
)

var (
	cluster  *localcluster.Cluster
	storeKey = []byte(strings.Repeat("k", 32))
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	runExtensionIfRequested()
	executable := flag.String("node-executable", "", "a native build of this test, for the nodes of an emulated one")
	flag.Parse()
	cluster = requireValue(localcluster.Start(context.Background(), localcluster.Options{Executable: *executable}))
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
	requireCode(t, "", d.AddMembers(nil, groupID, users))
	return groupID
}

// receiveEvent acknowledges the events before the next one of kind.
func (d testDevice) receiveEvent(t *testing.T, kind string) *mobile.Event {
	t.Helper()
	for {
		event := requireValue(d.Receive(nil))
		if event.Kind == kind {
			return event
		}
		requireCode(t, "", d.Acknowledge(event))
	}
}

func (d testDevice) receiveMessage(t *testing.T, expected string) *mobile.Event {
	t.Helper()
	event := d.receiveEvent(t, mobile.EventMessage)
	if string(event.Plaintext) != expected || event.UnixMillis == 0 {
		t.Fatalf("received %q at %d, expected %q with a time", event.Plaintext, event.UnixMillis, expected)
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
	if first := requireValue(event.GetChange(0)); event.CountChanges() != 1 || *first != expected {
		t.Fatalf("%d changes start with %+v, expected only %+v", event.CountChanges(), first, expected)
	}

	member.receiveEvent(t, mobile.EventJoined)
	users := &mobile.StringList{}
	users.Add(member.user)
	requireCode(t, "", owner.RemoveMembers(nil, groupID, users))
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
	requireValue(laptop.Send(nil, groupID, []byte("hello"), ""))
	event := phone.receiveMessage(t, "hello")

	requireValue(phone.Revoke(nil, laptopID))
	if status := requireValue(phone.WaitForRevocation(nil, laptopID)); !status.Done || !status.Sealed {
		t.Fatalf("status is %+v, expected sealed and done", status)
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
	sent := requireValue(phone.ListSentMessages(nil, laptopID, event.UnixMillis))
	expected := mobile.SentMessage{GroupID: groupID, Sequence: event.Sequence, Epoch: event.Epoch, UnixMillis: event.UnixMillis}
	if first := requireValue(sent.Get(0)); sent.Size() != 1 || *first != expected {
		t.Fatalf("%d messages start with %+v, expected only %+v", sent.Size(), first, expected)
	}
	change := requireValue(requireValue(phone.UndoAllMembershipChanges(nil, laptopID, 0)).Get(0))
	if change.User != mallory.user || change.GroupID != groupID || change.Kind != "added" || change.State != "undone" {
		t.Fatalf("change is %+v, expected the undone addition of %s", change, mallory.user)
	}

	requireCode(t, mobile.ErrorRevoked, getError(laptop.Send(nil, groupID, []byte("hello"), "")))
	requireCode(t, "", laptop.EnterBackground())
	requireCode(t, mobile.ErrorRevoked, laptop.EnterForeground())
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
	requireValue(sender.Send(nil, groupID, []byte("first"), ""))
	first := application.receiveMessage(t, "first")
	requireCode(t, "", application.Acknowledge(first))
	requireCode(t, mobile.ErrorStoreInUse, extension.EnterForeground())

	requireCode(t, "", application.EnterBackground())
	requireCode(t, mobile.ErrorBackground, application.Sync(nil))
	requireValue(sender.Send(nil, groupID, []byte("second"), "key"))
	requireCode(t, "", extension.EnterForeground())
	extension.receiveMessage(t, "second")
	requireCode(t, mobile.ErrorStoreInUse, application.EnterForeground())
	requireCode(t, "", extension.EnterBackground())

	requireCode(t, "", application.EnterForeground())
	requireCode(t, mobile.ErrorBackground, application.Acknowledge(first))
	application.receiveMessage(t, "second")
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
		getError(d.Send(nil, "xyz", nil, "")),
		getError(d.Revoke(nil, "00")),
		getError(requireValue(d.ListDevices(nil)).Get(1)),
		d.config.AddIssuerKey(nil), d.Acknowledge(nil), d.AddMembers(nil, "", nil), d.Link(nil, d.user, "phone", nil),
	} {
		requireCode(t, mobile.ErrorInvalidArgument, err)
	}
	requireCode(t, "", d.EnterBackground())
	requireCode(t, mobile.ErrorWrongKey, requireValue(mobile.CreateDevice(d.config, make([]byte, 32))).EnterForeground())

	d = newDevice(t, "ama")
	d.config.SignIn = signInFunc(func(string) (string, error) { return "", errors.New("dismissed") })
	requireCode(t, mobile.ErrorSignIn, d.shareStore(t).Enrol(nil, d.user, "phone"))
}
