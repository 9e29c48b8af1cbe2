package engine_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// lateFailingStore fails the writes of keys with prefix once it is armed. It first waits, so that a
// request that does not depend on the write has time to reach the service.
type lateFailingStore struct {
	store.Store
	prefix  string
	isArmed atomic.Bool
}

func (s *lateFailingStore) Write(changes []store.Change) error {
	for _, change := range changes {
		if s.isArmed.Load() && change.Value != nil && strings.HasPrefix(change.Key, s.prefix) {
			time.Sleep(time.Second)
			return errCrash
		}
	}
	return s.Store.Write(changes)
}

func TestCiphertextLeavesOnlyAfterTheRatchetIsDurable(t *testing.T) {
	h, disk := newHarness(t), &lateFailingStore{Store: store.NewMemory(), prefix: "state/"}
	sender, receiver := h.enrolUser(withStore(disk)), h.enrolUser()
	group := h.createGroup(sender, receiver)
	h.requireNoError(sender.Sync(h.ctx))
	disk.isArmed.Store(true)
	if _, err := sender.Send(h.ctx, group, []byte("text")); !errors.Is(err, engine.ErrStorage) {
		t.Errorf("Send returned %v, expected %v", err, engine.ErrStorage)
	}
	h.requireMessageCount(receiver, group, 0)
}

func (h *harness) fetchInnerEpoch(d *fixture.Device) uint64 {
	request := &korvelv1.Request{Body: &korvelv1.Request_GetInnerGroup{GetInnerGroup: &korvelv1.GetInnerGroupRequest{}}}
	response, err := h.OpenSession(d.User(), d.PrivateKey()).Call(h.ctx, request)
	h.requireNoError(err)
	info, err := mls.ParseGroupInfo(response.GetGroupInfo().GetGroupInfo())
	h.requireNoError(err)
	return info.Context.Epoch
}

func TestInnerCommitLeavesOnlyAfterItsResultIsDurable(t *testing.T) {
	for _, operation := range []string{"link", "revocation"} {
		t.Run(operation, func(t *testing.T) {
			h, disk := newHarness(t), &lateFailingStore{Store: store.NewMemory(), prefix: "pending/"}
			phone := h.enrolUser(withStore(disk))
			laptop := h.linkDevice(phone)
			h.requireNoError(laptop.Close())
			disk.isArmed.Store(true)
			// Only the effect on the service is checked: a revocation is recorded even without its commit.
			if operation == "link" {
				_, _ = h.StartDevice(h.ctx, phone.LinkSibling, h.BuildConfig(phone.User(), "tablet"))
			} else {
				_, _ = phone.Revoke(h.ctx, laptop.ID())
			}
			h.waitUntil("the write has failed", func() bool { return errors.Is(phone.Err(), engine.ErrStorage) })
			if epoch := h.fetchInnerEpoch(phone); epoch != 1 {
				t.Errorf("the inner group is in epoch %d, expected 1", epoch)
			}
		})
	}
}

// I4
func TestPastEpochsAreDeletedAtARefreshOrARemoval(t *testing.T) {
	for operation, expected := range map[string]error{"update": nil, "refresh": mls.ErrWrongEpoch, "removal": mls.ErrWrongEpoch} {
		t.Run(operation, func(t *testing.T) {
			h := newHarness(t)
			committer, sender, receiver := h.enrolUser(), h.enrolUser(), h.enrolUser()
			group := h.createGroup(committer, sender, receiver)
			secrets, err := sender.ExportSecrets()
			h.requireNoError(err)
			_, withheld, err := secrets.Groups[group].Group.Encrypt([]byte("text"), nil, mls.EncryptOptions{})
			h.requireNoError(err)
			switch operation {
			case "update":
				h.requireSuccess(committer.UpdateLeaf(h.ctx, group))
			case "refresh":
				h.revokeDevice(committer, h.linkDevice(committer))
			case "removal":
				h.requireSuccess(committer.RemoveMembers(h.ctx, group, sender.User()))
			}
			for _, d := range []*fixture.Device{committer, receiver} {
				h.requireNoError(errors.Join(d.SyncGroup(h.ctx, group), d.Close()))
				stored, err := engine.ReadSecrets(d.Config.Store)
				h.requireNoError(err)
				if _, _, err := stored.Groups[group].Group.Decrypt(withheld.Message); !errors.Is(err, expected) {
					t.Errorf("decrypting a message of the previous epoch returned %v, expected %v", err, expected)
				}
			}
		})
	}
}
