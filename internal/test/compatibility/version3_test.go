package compatibility

import (
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const version3Path = "testdata/version3.zip"

func TestVersion3DataOpens(t *testing.T) {
	verifyStoredData(t, startArchive(t, version3Path, 0))
}

func TestVersion3DepositsOpen(t *testing.T) { verifyDeposits(startArchive(t, version3Path, 0)) }

func TestVersion3BackupIsRestoredWithItsLedger(t *testing.T) {
	verifyBackupAndLedger(startArchive(t, version3Path, 0))
}

// The node was killed while four users were sending and committing.
func TestVersion3MessagesAcknowledgedUnderLoadAreDelivered(t *testing.T) {
	a := startArchive(t, version3Path, 0)
	if len(a.LoadMessages) == 0 {
		t.Fatal("the manifest has no LoadMessages")
	}
	reader, received := a.openDevice("efua-phone"), map[string][]string{}
	for group, expected := range a.LoadMessages {
		for len(received[group]) < len(expected) {
			event, err := reader.Receive(a.ctx)
			if err != nil || event.Kind == device.EventGap {
				t.Fatalf("received event %+v and error %v after %q", event, err, received)
			}
			a.requireNoError(reader.Acknowledge(event))
			if event.Kind == device.EventMessage {
				received[event.Group.String()] = append(received[event.Group.String()], string(event.Plaintext))
			}
		}
		if actual := received[group][:len(expected)]; !slices.Equal(actual, expected) { // One more may be unacknowledged.
			t.Errorf("group %s has the messages %q, expected %q", group, actual, expected)
		}
	}
}

func TestVersion3StoreAnnouncesACatchUpKey(t *testing.T) {
	tier.SkipIfShort(t)
	a := startArchive(t, version3Path, 0)
	config := a.buildConfig("kofi-phone")
	secrets, err := engine.ReadSecrets(config.Store)
	a.requireNoError(err)
	session := a.buildConfig("yaw-desktop").Client.OpenSession(secrets.User, secrets.DeviceKey, transport.Handler{})
	hasKey := func() bool {
		response, err := session.Call(a.ctx, &korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}})
		a.requireNoError(err)
		return len(response.GetAccount().GetCatchUpKeys()) > 0
	}
	if hasKey() {
		t.Fatal("the account has a catch-up key before the store is opened")
	}
	a.requireDevice(device.Open(config))
	for !hasKey() {
		time.Sleep(50 * time.Millisecond)
	}
}
