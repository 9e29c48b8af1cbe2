package engine_test

import (
	"fmt"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func (h *harness) closeAndReadSecrets(d *fixture.Device) *engine.Secrets {
	h.Helper()
	h.requireNoError(d.Close())
	secrets, err := engine.ReadSecrets(d.Config.Store)
	h.requireNoError(err)
	return secrets
}

func TestStoreCannotOpenAProcessedTransfer(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	laptop := h.linkDevice(phone)
	backup := h.createStoreBackup(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	phone = h.reopenDevice(phone, backup)
	var transfer []byte
	session := h.OpenSession(phone.User(), phone.PrivateKey())
	h.waitUntil("the log has a transfer", func() bool {
		response, err := session.Call(h.ctx, &korvelv1.Request{Body: &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}})
		h.requireNoError(err)
		for _, record := range response.GetAccount().Records {
			if record.Kind == korvelv1.AccountRecord_INNER_MESSAGE {
				transfer = record.Body
			}
		}
		return transfer != nil
	})
	for name, d := range map[string]*fixture.Device{"recipient": phone, "sender": laptop} {
		h.requireNoError(d.SyncAccount(h.ctx))
		if _, err := h.closeAndReadSecrets(d).Inner.OpenTransfer(transfer); err == nil {
			t.Errorf("the store of the %s opens the logged transfer", name)
		}
	}
}

func TestStoreCannotDecryptAnAcceptedMessage(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	sender := h.enrolUser(p.configureDevice)
	group, bodies := h.createGroup(sender, h.enrolUser()), make(chan []byte, 1)
	h.requireDelivery(group, sender)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) { frame.GroupUpdates = nil })
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if response.GetSend() != nil {
			bodies <- request.GetSend().Message
		}
	})
	h.requireSuccess(sender.Send(h.ctx, group, []byte("text")))
	message, err := mls.ParseMessage(<-bodies)
	h.requireNoError(err)
	if _, _, err := h.closeAndReadSecrets(sender).Groups[group].Group.Decrypt(message); err == nil {
		t.Error("the store decrypts the message that it has sent")
	}
}

func TestShortConnectionDeletesUnusedEpochs(t *testing.T) {
	tier.SkipIfShort(t)
	for name, useConnection := range map[string]func(*harness, *fixture.Device){
		"Sync": func(h *harness, d *fixture.Device) { h.requireNoError(d.Sync(h.ctx)) },
		"background": func(h *harness, d *fixture.Device) {
			connectTime := time.Now()
			h.waitUntil("one derivation epoch is left", func() bool {
				if time.Since(connectTime) > 10*time.Second {
					d.Disconnect()
					d.Connect()
					connectTime = time.Now()
				}
				return len(h.exportSecrets(d).Keyring.Epochs()) == 1
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			phone := h.enrolUser()
			h.revokeDevice(phone, h.linkDevice(phone))
			phone = h.reopenDevice(phone, phone.Config.Store)
			useConnection(h, phone)
			if count := len(h.closeAndReadSecrets(phone).Keyring.Epochs()); count != 1 {
				t.Errorf("the store has %d derivation epochs, expected 1", count)
			}
		})
	}
}

func TestStoreLosesConsumedSecretsOnceEveryGroupIsRead(t *testing.T) {
	h := newHarness(t)
	laptop := h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(laptop, h.enrolUser())
	requireNoConsumedSecrets := func(step string) {
		t.Helper()
		keyring := grouptest.Must(engine.ReadKeyring(h.copyStore(phone.Config.Store)))
		keyring.DropConsumedSecrets()
		h.requireNoError(keyring.SaveChanges(func(records []virtualclient.Record) error {
			return fmt.Errorf("after %s, %d stored epochs have consumed secrets, expected 0", step, len(records))
		}))
	}
	readSiblingCommit := func() {
		h.requireSuccess(laptop.UpdateLeaf(h.ctx, group))
		h.requireNoError(phone.SyncGroup(h.ctx, group))
	}
	h.requireNoError(phone.Sync(h.ctx))
	readSiblingCommit()
	h.requireNoError(phone.Sync(h.ctx))
	requireNoConsumedSecrets("Sync")
	readSiblingCommit()
	h.requireNoError(phone.Close())
	requireNoConsumedSecrets("Close")
}
