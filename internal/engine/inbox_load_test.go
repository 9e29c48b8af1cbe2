package engine_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
)

// keyOnlyInboxStore refuses to scan the inbox's values.
type keyOnlyInboxStore struct{ *store.SQLite }

func (s keyOnlyInboxStore) Scan(prefix string, visit func(string, []byte) error) error {
	if strings.HasPrefix(prefix, "inbox/") {
		return fmt.Errorf("the values of prefix %q were scanned", prefix)
	}
	return s.SQLite.Scan(prefix, visit)
}

func TestOpenDoesNotLoadTheInbox(t *testing.T) {
	h := newHarness(t)
	file, err := store.OpenSQLite(filepath.Join(t.TempDir(), "store"), generateSecret())
	h.requireNoError(err)
	defer file.Close()
	sender, receiver := h.enrolUser(), h.enrolUser(withStore(file))
	h.requireDelivery(h.createGroup(sender, receiver), sender, receiver)
	receiver = h.reopenDevice(receiver, keyOnlyInboxStore{file})
	defer receiver.Close()
	h.receiveEvent(receiver, engine.EventMessage)
}
