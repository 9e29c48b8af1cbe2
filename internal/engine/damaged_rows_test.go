package engine_test

import (
	"database/sql"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
)

// reopenWithDamage closes d, and opens a copy of its store in which each value under one of prefixes is damaged.
// A prefix that ends with $ is a whole key.
func (h *harness) reopenWithDamage(d *fixture.Device, prefixes ...string) *fixture.Device {
	h.requireNoError(d.Close())
	path, key := filepath.Join(h.TempDir(), "device.db"), make([]byte, store.KeyBytes)
	disk, err := store.OpenSQLite(path, key)
	h.requireNoError(err)
	h.requireNoError(errors.Join(store.Copy(disk, d.Config.Store), disk.Close()))
	database, err := sql.Open("sqlite", path)
	h.requireNoError(err)
	for _, prefix := range prefixes {
		result, err := database.Exec("UPDATE entries SET value = zeroblob(64) WHERE instr(key || '$', ?) = 1", []byte(prefix))
		h.requireNoError(err)
		if rowCount, _ := result.RowsAffected(); rowCount == 0 {
			h.Fatalf("no key has the prefix %q", prefix)
		}
	}
	h.requireNoError(database.Close())
	disk, err = store.OpenSQLite(path, key)
	h.requireNoError(err)
	h.Cleanup(func() { _ = disk.Close() })
	reopened := h.startDevice(openDevice, d.User(), withStore(disk))
	h.Cleanup(func() { _ = reopened.Close() })
	return reopened
}

func TestDamagedRowsCostAtMostAGap(t *testing.T) {
	tier.SkipIfShort(t)
	for name, test := range map[string]struct {
		prefixes                 string
		isFromRelease3, needsGap bool
	}{
		"progress":           {prefixes: "progress/"},
		"progress of 0.3.0":  {prefixes: "progress/", isFromRelease3: true, needsGap: true},
		"state":              {prefixes: "state/", needsGap: true},
		"progress and state": {prefixes: "progress/ state/", needsGap: true},
		"chunk":              {prefixes: "chunk/", needsGap: true},
		"delta":              {prefixes: "delta/", needsGap: true},
		"membership":         {prefixes: "membership/"},
		"keyring":            {prefixes: "keyring/"},
		"account":            {prefixes: "account$"},
		"account's copy":     {prefixes: "account-copy"},
		"others":             {prefixes: "removal/ history-receipts"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			colleague, phone := h.enrolUser(), h.enrolUser()
			laptop, users := h.linkDevice(phone), h.enrolOfflineUsers(colleague, 40)
			group, err := colleague.CreateGroupWith(h.ctx, append(users, phone.User())...)
			h.requireNoError(err)
			h.requireDelivery(group, colleague, phone)
			h.requireSuccess(phone.RemoveMembers(h.ctx, group, users[0]))
			h.requireDelivery(group, colleague, phone)
			laptop.Disconnect()
			h.requireNoError(phone.Close())
			if key, stored := "state/"+group.String(), (&storepb.GroupState{}); test.isFromRelease3 {
				value, err := phone.Config.Store.Get(key)
				h.requireNoError(errors.Join(err, stored.UnmarshalVT(value)))
				stored.Progress = nil
				value, err = stored.MarshalVT()
				h.requireNoError(errors.Join(err, phone.Config.Store.Write([]store.Change{{Key: key, Value: value}})))
			}
			missed, err := colleague.Send(h.ctx, group, []byte("missed"))
			h.requireNoError(err)

			phone = h.reopenWithDamage(phone, strings.Fields(test.prefixes)...)
			for isReported := false; !isReported; { // No call is needed.
				event, err := phone.Receive(h.ctx)
				h.requireNoError(err)
				h.requireNoError(phone.Acknowledge(event))
				isReported = event.Sequence <= missed.Sequence && missed.Sequence <= max(event.Sequence, event.LastSequence)
				if isReported && (event.Kind == engine.EventGap) != test.needsGap {
					t.Errorf("the missed message gave a %v, expected a gap: %t", event.Kind, test.needsGap)
				}
			}
			h.requireSuccess(phone.Revoke(h.ctx, laptop.ID()))
			h.requireSuccess(phone.WatchRevocation(h.ctx, laptop.ID(), nil))
			h.requireNoError(phone.Sync(h.ctx))
			h.requireDelivery(group, colleague, phone, h.linkDevice(phone))
			h.requireDelivery(group, phone, colleague)
			h.requireNoError(phone.Close())
			if err := phone.Config.Store.Scan("", func(string, []byte) error { return nil }); err != nil && name != "others" {
				t.Errorf("the store still has a damaged row: %v", err)
			}
		})
	}
}

func TestDamagedEventIsAGap(t *testing.T) {
	h := newHarness(t)
	colleague, phone := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, phone)
	phone = h.reopenWithDamage(phone, "inbox/")
	event, err := phone.Receive(h.ctx)
	if err != nil || event.Kind != engine.EventGap || event.Group != (engine.GroupID{}) {
		t.Fatalf("Receive returned %+v and %v, expected a gap with a zero Group", event, err)
	}
	h.requireNoError(phone.Acknowledge(event))
	if keyCount, _ := h.measureStore(phone.Config.Store, "inbox/"); keyCount != 0 {
		t.Errorf("the inbox has %d entries after Acknowledge, expected 0", keyCount)
	}
	h.requireDelivery(group, colleague, phone)
}

// unreadableStore fails every Get while isFailing is set.
type unreadableStore struct {
	store.Store
	isFailing atomic.Bool
}

func (s *unreadableStore) Get(key string) ([]byte, error) {
	if s.isFailing.Load() {
		return nil, errors.New("injected read failure")
	}
	return s.Store.Get(key)
}

func TestFailedReadDiscardsNoState(t *testing.T) {
	h, disk := newHarness(t), &unreadableStore{Store: store.NewMemory()}
	phone := h.enrolUser(withStore(disk))
	group := h.createGroup(h.enrolUser(), phone)
	phone = h.reopenDevice(phone, disk)
	disk.isFailing.Store(true)
	if _, err := phone.GetGroup(group); !errors.Is(err, engine.ErrStorage) {
		t.Fatalf("GetGroup returned %v, expected ErrStorage", err)
	}
	disk.isFailing.Store(false)
	if state, err := phone.GetGroup(group); err != nil || state.NeedsResync {
		t.Errorf("GetGroup returned %+v and %v, expected the secrets", state, err)
	}
}
