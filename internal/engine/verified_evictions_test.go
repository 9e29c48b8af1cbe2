package engine_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// requireEvictedUsers drains the inbox of d.
func (h *harness) requireEvictedUsers(d *fixture.Device, expected ...string) {
	h.Helper()
	cancelled, cancel := context.WithCancel(h.ctx)
	cancel()
	var users []string
	for event, err := d.Receive(cancelled); err == nil; event, err = d.Receive(cancelled) {
		h.requireNoError(d.Acknowledge(event))
		for _, change := range event.Changes {
			if change.Kind == engine.MemberEvicted {
				users = append(users, change.User)
			}
		}
	}
	if !slices.Equal(users, expected) {
		h.Fatalf("the device reported %q as evicted, expected %q", users, expected)
	}
}

func (h *harness) exportSigningKey(d *fixture.Device, group engine.GroupID) mls.KeyPair {
	return ciphersuite.Default().DeriveSigningKey(h.copyDevice(d, group).Groups[group].Group.ExportSecrets().SignatureKey)
}

func TestHolderOfEveryServiceKeyOpensNoDeposit(t *testing.T) {
	for _, name := range []string{"invented user", "member", "removed user", "attestation by a removed user"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			creator, reader, removed := h.enrolUser(), h.enrolUser(p.configureDevice), h.enrolUser()
			group := h.createGroup(creator, reader, removed)
			removedKey, forged := h.exportSigningKey(removed, group), forgeLeaf("invented")
			reader.Disconnect()
			h.requireSuccess(creator.RemoveMembers(h.ctx, group, removed.User()))
			h.requireSuccess(creator.Send(h.ctx, group, []byte("text")))

			const epoch = 2
			r := &falseRecipient{group: group, user: "invented", signingKey: forged.SignatureKey, firstEpoch: epoch}
			switch name {
			case "invented user":
				forgedCreator := forgeLeaf(creator.User())
				r.attestation = r.signAttestation(epoch, creator.User(), forgedCreator.SignatureKey.Private)
				r.history = forgeEviction(forgeGroup(group, epoch-1, forgedCreator, forged))
			case "member":
				r.user, r.signingKey = creator.User(), h.exportSigningKey(creator, group)
			case "removed user":
				r.user, r.signingKey = removed.User(), removedKey
			default:
				r.attestation = r.signAttestation(epoch, removed.User(), removedKey.Private)
			}
			r.requestDeposits(p)
			reader.Connect()
			h.requireNoError(reader.SyncGroup(h.ctx, group))
			h.requireDepositsOpen(r, false)
			h.requireEvictedUsers(reader)
		})
	}
}

// The proxy has the evicted leaf's key, as after a join with a forged credential.
func TestRemovalOfAnEvictedUserCannotBeHidden(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	witnessProxy, joinerProxy := h.startProxy(), h.startProxy()
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone, witness := h.linkDevice(laptop), h.enrolUser(witnessProxy.configureDevice)
	group := h.createGroup(colleague, phone, witness)
	r := &falseRecipient{group: group, user: phone.User(), signingKey: h.exportEscrowKey(phone, group), firstEpoch: 2}
	h.evictUser(group, colleague, laptop, phone)
	r.attestation = r.signAttestation(r.firstEpoch, colleague.User(), h.exportSigningKey(colleague, group).Private)
	r.requestDeposits(witnessProxy)
	h.requireDelivery(group, colleague, witness)
	h.requireDepositsOpen(r, true)

	h.requireSuccess(colleague.RemoveMembers(h.ctx, group, phone.User()))
	h.requireDelivery(group, colleague, witness)
	h.requireDepositsOpen(r, false)

	joiner := h.enrolUser(joinerProxy.configureDevice)
	r.requestDeposits(joinerProxy)
	h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
	h.requireDelivery(group, colleague, joiner, witness)
	h.requireDepositsOpen(r, false)
}

func TestJoinerVerifiesAnEvictionFromEitherKindOfEvidence(t *testing.T) {
	tier.SkipIfShort(t)
	for name, isExpired := range map[string]bool{"the commits have expired": true, "no committer attests": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			laptop, colleague, joiner := h.enrolUser(), h.enrolUser(), h.enrolUser(p.configureDevice)
			phone := h.linkDevice(laptop)
			group := h.createGroup(colleague, phone)
			h.evictUser(group, colleague, laptop, phone)
			h.requireNoError(colleague.ResyncGroup(h.ctx, group))
			h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
			position, err := colleague.ReplaceMembers(h.ctx, group, joiner.User())
			h.requireNoError(err)
			h.waitForAttestation(colleague, group, position.Epoch+1)
			p.setExchangeEditor(func(_ *korvelv1.Request, response *korvelv1.Response) {
				if isExpired && response.GetCommitHistory() != nil {
					response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_EXPIRED, "injected")}
				} else if !isExpired && response.GetEvictions() != nil {
					response.GetEvictions().Attestation = nil
				}
			})
			h.requireSuccess(joiner.Send(h.ctx, group, []byte("text")))
			phone.Connect()
			h.requireTexts(phone, group, "text")
		})
	}
}

// waitForAttestation waits until the service has the attestation of committer for epoch.
func (h *harness) waitForAttestation(committer *fixture.Device, group engine.GroupID, epoch uint64) {
	session, key := h.copyDevice(committer, group).session, h.exportSigningKey(committer, group)
	body := &korvelv1.Request_GetEvictions{GetEvictions: &korvelv1.GetEvictionsRequest{Epoch: epoch}}
	h.waitUntil("the committer has attested", func() bool {
		response, err := session.Call(h.ctx, &korvelv1.Request{GroupId: group[:], Body: body})
		h.requireNoError(err)
		findKey := func(string) []byte { return key.Public }
		statement, _ := escrow.VerifyAttestation(response.GetEvictions().GetAttestation(), group[:], findKey)
		return statement.GetEpoch() == epoch
	})
}

func TestEvictedReaderRefusesAMessageOfAForgedTree(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	p, laptop, colleague := h.startProxy(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice)
	group := h.createGroup(colleague, phone)
	signingKey, deviceKey := h.exportEscrowKey(phone, group).Public, phone.ID()
	h.evictUser(group, colleague, laptop, phone)
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	h.requireSuccess(colleague.Send(h.ctx, group, []byte("authentic")))

	const epoch = 2
	forged := forgeGroup(group, epoch, forgeLeaf(colleague.User()), forgeLeaf("invented"))
	messageKeys := grouptest.Must(forged.ExportMessageKeys(epoch))
	innerLayer, userKeys, err := escrow.EncryptForUsers(group[:], epoch, messageKeys, [][]byte{signingKey})
	h.requireNoError(err)
	recipients := &korvelv1.EscrowRecipients{Keys: escrow.ListRecipients(generateSecret(), "", [][]byte{deviceKey[:]})}
	deposit := grouptest.Must(escrow.EncryptDeposit(group[:], epoch, innerLayer, recipients))
	p.forgeMessages(forged)
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetGetTree().GetEpoch() == epoch {
			response.Body = &korvelv1.Response_Tree{Tree: encodePublicState(forged)}
		} else if part := response.GetEscrow(); part != nil && request.GetGetEscrow().Epoch == epoch {
			part.MessageKeys, part.WrappedKey, part.UserKey = deposit.MessageKeys, deposit.WrappedKeys[0], userKeys[0]
		}
	})
	phone.Connect()
	var text string
	for text == "" {
		text = string(h.receiveEvent(phone, engine.EventMessage).Plaintext)
	}
	if text != "authentic" {
		t.Errorf("the first message is %q, expected the authentic one", text)
	}
}

// The forger has the epoch's message keys, as a stolen device has, and the issuer key.
func TestDesynchronizedDeviceRefusesALateMessageOfAForgedTree(t *testing.T) {
	h := newHarness(t)
	p, sender, laptop := h.startProxy(), newLateSender(h), h.enrolUser()
	phone := h.linkDevice(laptop, p.configureDevice)
	group := h.createGroup(sender.device, phone)
	h.requireNoError(laptop.SyncGroup(h.ctx, group))
	phone.Disconnect()
	thief := h.stealDevice(laptop, group)

	const epoch = 1
	held := thief.Groups[group].Group.ExportSecrets()
	forged := thief.replaceSecret(nil, forgeGroup(group, epoch, forgeLeaf(sender.device.User()), forgeLeaf("invented")),
		func(secrets *mls.MemberSecrets) {
			secrets.SenderDataSecret, secrets.SecretTree = held.SenderDataSecret, held.SecretTree
		})
	sender.sendAround(group, thief.installLeafOfUnknownEpoch)
	var isTreeForged atomic.Bool
	p.forgeMessages(forged)
	p.setExchangeEditor(func(request *korvelv1.Request, response *korvelv1.Response) {
		if request.GetGetTree().GetEpoch() == epoch {
			response.Body = &korvelv1.Response_Tree{Tree: encodePublicState(forged)}
			isTreeForged.Store(true)
		}
	})
	phone.Connect()
	h.requireNoError(errors.Join(phone.SyncGroup(h.ctx, group), sender.device.SyncGroup(h.ctx, group)))
	h.requireSuccess(sender.device.Send(h.ctx, group, []byte("authentic")))
	if text := string(h.receiveEvent(phone, engine.EventMessage).Plaintext); text != "authentic" || !isTreeForged.Load() {
		t.Errorf("the first message is %q, and the device got the forged tree: %t, expected the authentic one and true",
			text, isTreeForged.Load())
	}
}

func TestDevicesThatStartDuringAnEvictionDepositForTheUser(t *testing.T) {
	tier.SkipIfShort(t)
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
	tier.SkipIfShort(t)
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

func TestDepositOpensAfterTheDerivationEpochOfTheLeafIsDeleted(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	group := h.createGroup(colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	h.requireSuccess(colleague.Send(h.ctx, group, []byte("text")))
	phone.Connect()
	h.requireNoError(errors.Join(phone.SyncAccount(h.ctx), phone.StartDerivationEpoch(h.ctx)))
	if droppedCount, err := phone.DropEarlierEpochs(); droppedCount == 0 || err != nil {
		t.Fatalf("dropped %d epochs with error %v, expected at least 1", droppedCount, err)
	}
	h.requireTexts(h.reopenDevice(phone, phone.Config.Store), group, "text")
}

// forgeMessages replaces each message of the epoch of forged with one that forged has encrypted.
func (p *proxy) forgeMessages(forged *mls.Group) {
	_, encrypted, err := forged.Encrypt([]byte("forged"), nil, mls.EncryptOptions{})
	body := grouptest.Must(encrypted, err).Message.Marshal()
	p.setRecordEditor(func(record *korvelv1.Record) {
		if record.Kind == korvelv1.Record_MESSAGE && record.Epoch == forged.Epoch() {
			record.Body = body
		}
	})
}
