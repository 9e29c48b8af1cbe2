package deviceengine_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/escrow"
	"korvel.example/korvel/internal/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requestDeposit makes the proxy name its own key as that of users, and reports whether it can decrypt the deposit.
func (h *harness) requestDeposit(p *proxy, sender *fixture.Device, group deviceengine.GroupID, users ...*korvelv1.EvictedUser) bool {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	keys := escrow.ListRecipients(generateSecret(), "", [][]byte{publicKey})[:1]
	refusal := korvelv1.Errorf(korvelv1.Error_ESCROW_REQUIRED, "injected")
	refusal.EscrowRecipients = &korvelv1.EscrowRecipients{Version: 1000, Keys: keys, Users: users}
	var once sync.Once
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if response.GetSend() != nil {
				once.Do(func() { response.Body = &korvelv1.Response_Error{Error: refusal} })
			}
		}
	})
	h.requireSuccess(sender.Send(h.ctx, group, nil))
	request := p.deposit.Swap(nil)
	deposit := &korvelv1.GetEscrowResponse{MessageKeys: request.MessageKeys, WrappedKey: request.WrappedKeys[0]}
	_, err := escrow.DecryptDeposit(group[:], request.Epoch, privateKey, deposit)
	return err == nil
}

// requireEvictedUsers drains the inbox of d.
func (h *harness) requireEvictedUsers(d *fixture.Device, expected ...string) {
	h.Helper()
	cancelled, cancel := context.WithCancel(h.ctx)
	cancel()
	var users []string
	for event, err := d.Receive(cancelled); err == nil; event, err = d.Receive(cancelled) {
		h.requireNoError(d.Acknowledge(event))
		for _, change := range event.Changes {
			if change.Kind == deviceengine.MemberEvicted {
				users = append(users, change.User)
			}
		}
	}
	if !slices.Equal(users, expected) {
		h.Fatalf("the device reported %q as evicted, expected %q", users, expected)
	}
}

func TestServiceGetsNoDepositThatTheApplicationDoesNotSee(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	creator, joiner, removed := h.enrolUser(p.configureDevice, withStore(nil)), h.enrolUser(), h.enrolUser()
	group := h.createGroup(creator, joiner, removed)
	h.requireSuccess(creator.RemoveMembers(h.ctx, group, removed.User()))
	h.requireNoError(errors.Join(joiner.SyncGroup(h.ctx, group), joiner.Close()))
	joiner = h.startDevice(openDevice, joiner.User(), withStore(joiner.Config.Store), p.configureDevice)
	const joinSequence = 2
	for _, test := range []struct {
		name     string
		sender   *fixture.Device
		user     string
		sequence uint64
	}{
		{"member", joiner, creator.User(), joinSequence},
		{"removed user", joiner, removed.User(), joinSequence},
		{"eviction after the join", joiner, "stranger", joinSequence + 1},
		{"eviction at the creation", creator, "stranger", 1},
		{"no sequence", creator, "stranger", 0},
	} {
		user := &korvelv1.EvictedUser{User: test.user, EvictionSequence: test.sequence, KeyCount: 1}
		if h.requestDeposit(p, test.sender, group, user) {
			t.Errorf("%s: the service decrypted the deposit", test.name)
		}
	}
	if h.requestDeposit(p, joiner, group) {
		t.Error("the service decrypted a deposit with a key of no user")
	}
	h.requireEvictedUsers(joiner)
	for range 2 {
		if !h.requestDeposit(p, joiner, group, &korvelv1.EvictedUser{User: "earlier", EvictionSequence: joinSequence, KeyCount: 1}) {
			t.Error("a user who was evicted before the join got no deposit")
		}
	}
	h.requireEvictedUsers(joiner, "earlier")
}

func TestDevicesThatStartDuringAnEvictionDepositForTheUser(t *testing.T) {
	h := newHarness(t)
	laptop, colleague, joiner := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
	for _, sender := range []*fixture.Device{joiner, h.linkDevice(colleague), colleague} {
		h.requireSuccess(sender.UpdateLeaf(h.ctx, group))
		h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
		h.requireEvictedUsers(sender, phone.User())
	}
	phone.Connect()
	if text := strings.Join(h.readMessages(phone, group), ""); text != "texttexttext" {
		t.Errorf("the evicted user read %q, expected 3 messages", text)
	}
}

func TestDeviceDepositsForARemovedUserWhoseLaterEvictionItMissed(t *testing.T) {
	h := newHarness(t)
	colleague, firstLaptop, secondLaptop := h.enrolUser(), h.enrolUser(), h.enrolUser()
	sender, phone := h.linkDevice(firstLaptop), h.linkDevice(secondLaptop)
	group := h.createGroup(colleague, sender, phone)
	h.requireSuccess(sender.RemoveMembers(h.ctx, group, phone.User()))
	h.requireSuccess(sender.AddMembers(h.ctx, group, phone.User()))
	h.requireNoError(errors.Join(phone.Sync(h.ctx), firstLaptop.SyncGroup(h.ctx, group)))
	sender.Disconnect()
	h.stealDevice(firstLaptop, group).installLeafOfUnknownEpoch()
	h.evictUser(group, colleague, secondLaptop, phone)

	sender.Connect()
	h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
	phone.Connect()
	h.requireTexts(phone, group, "text")
}
