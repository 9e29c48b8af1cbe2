package compatibility

import (
	"slices"
	"testing"

	"korvel.example/korvel/device"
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
