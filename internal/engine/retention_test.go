package engine_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestStoreDoesNotGrowWithTraffic(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	tablet := h.linkDevice(phone)
	group := h.createGroup(member, phone)
	h.requireNoError(tablet.SyncGroup(h.ctx, group))
	measureAfterRounds := func(roundCount int) int64 {
		for range roundCount {
			for _, sender := range []*fixture.Device{phone, tablet, member} {
				h.requireSuccess(sender.UpdateLeaf(h.ctx, group))
				h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
				if sender != phone {
					h.requireNoError(phone.Acknowledge(h.receiveEvent(phone, engine.EventMessage)))
				}
			}
		}
		phone = h.reopenDevice(phone, phone.Config.Store)
		_, byteCount := h.measureStore(phone.Config.Store, "")
		return byteCount
	}
	// One retained secret in each round would add 3,200 bytes.
	if before, after := measureAfterRounds(5), measureAfterRounds(100); after > before+1000 {
		t.Errorf("the store grew from %d to %d bytes", before, after)
	}
}

func TestStoreCannotDecryptAProcessedMessage(t *testing.T) {
	h := newHarness(t)
	var request atomic.Pointer[korvelv1.SendRequest]
	receiver, sender := h.enrolUser(), h.enrolUser(func(config *engine.Config) {
		config.Client = h.Dial(transport.Config{Observe: func(attempt transport.Attempt) {
			if send := attempt.Request.GetSend(); send != nil {
				request.Store(send)
			}
		}})
	})
	group := h.createGroup(sender, receiver)
	receiver = h.reopenDevice(receiver, receiver.Config.Store)
	backup := h.copyStore(receiver.Config.Store)
	h.requireDelivery(group, sender, receiver)
	h.requireNoError(receiver.Close())

	decryptMessage := func(source store.Store) error {
		secrets, readError := engine.ReadSecrets(source)
		message, parseError := mls.ParseMessage(request.Load().Message)
		h.requireNoError(errors.Join(readError, parseError))
		_, _, err := secrets.Groups[group].Group.Decrypt(message)
		return err
	}
	h.requireNoError(decryptMessage(backup))
	if err := decryptMessage(receiver.Config.Store); !errors.Is(err, mls.ErrKeyConsumed) {
		t.Errorf("decrypting with the stored state returned %v, expected %v", err, mls.ErrKeyConsumed)
	}
}

func TestStoreStaysBoundedForTwoYears(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	phone, member := h.enrolUser(func(config *engine.Config) { config.SelfUpdateInterval = 0 }), h.enrolUser()
	tablet := h.linkDevice(phone)
	group := h.createGroup(phone, member)
	var maxBytesByYear [2]int64
	for week := range 104 {
		h.requireNoError(phone.AdvanceEpochAges(h.ctx, 7*24*time.Hour))
		h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
		for _, sender := range []*fixture.Device{tablet, member} {
			h.requireSuccess(sender.UpdateLeaf(h.ctx, group))
			h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
			h.requireNoError(phone.Acknowledge(h.receiveEvent(phone, engine.EventMessage)))
		}
		h.requireNoError(phone.Sync(h.ctx))
		// An epoch is current for 4 weeks, and its KeyPackages are then kept for 13 more.
		if epochCount, _ := h.measureStore(phone.Config.Store, "keyring/"); epochCount > 7 || week > 26 && epochCount < 3 {
			t.Fatalf("the store has %d derivation epochs in week %d, expected 3 to 7", epochCount, week)
		}
		_, byteCount := h.measureStore(phone.Config.Store, "")
		maxBytesByYear[week/52] = max(maxBytesByYear[week/52], byteCount)
	}
	// One retained secret in each week would add 1,664 bytes.
	if maxBytesByYear[1] > maxBytesByYear[0]+1000 {
		t.Errorf("the largest store of each year has %v bytes", maxBytesByYear)
	}
	h.requireDelivery(group, phone, member)
}
