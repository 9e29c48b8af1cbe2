package engine_test

import (
	"context"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// createBackupWithoutCatchUpKey returns a backup like one of release 0.3.0, which only a sibling can serve.
func (h *harness) createBackupWithoutCatchUpKey(d *fixture.Device) store.Store {
	h.Helper()
	backup := h.createStoreBackup(d)
	stored := h.readStoredAccount(backup)
	stored.CatchUpSecret, stored.CatchUpIndex, stored.CatchUpKeyEndEpoch, stored.CatchUpKeys = nil, 0, 0, nil
	encoded, err := stored.MarshalVT()
	h.requireNoError(err)
	h.requireNoError(backup.Write([]store.Change{{Key: "account", Value: encoded}}))
	return backup
}

// createGroupWithSiblings returns a group of two users that all the devices have joined.
func (h *harness) createGroupWithSiblings(creator *fixture.Device, siblings ...*fixture.Device) engine.GroupID {
	h.Helper()
	group := h.createGroup(creator, siblings[0])
	for _, sibling := range siblings[1:] {
		h.requireNoError(sibling.SyncGroup(h.ctx, group))
	}
	return group
}

func (h *harness) fetchSealedEpochs(d *fixture.Device) []*korvelv1.SealedEpoch {
	h.Helper()
	request := &korvelv1.GetMissedSecretsRequest{Kind: korvelv1.GetMissedSecretsRequest_SEALED_EPOCHS}
	response, err := h.OpenSession(d.User(), d.PrivateKey()).Call(h.ctx,
		&korvelv1.Request{Body: &korvelv1.Request_GetMissedSecrets{GetMissedSecrets: request}})
	h.requireNoError(err)
	return response.GetMissedSecrets().GetSealedEpochs()
}

func TestRestoredStoreReadsEverythingWithoutASibling(t *testing.T) {
	tier.SkipIfShort(t)
	const commitCount, commitsPerMessage = 300, 30
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	group := h.createGroup(phone, member)
	h.requireNoError(phone.Close())
	backup := h.copyStore(phone.Config.Store) // It precedes the first announcement.
	phone = h.reopenDevice(phone, phone.Config.Store)
	h.requireNoError(phone.Sync(h.ctx))
	for index := range commitCount {
		h.requireNoError(phone.StartDerivationEpoch(h.ctx))
		if index%commitsPerMessage == commitsPerMessage-1 {
			h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
			h.requireDelivery(group, member, phone)
			h.requireNoError(phone.Sync(h.ctx)) // This announces the next catch-up key.
			h.restartTimeout()
		}
	}
	laterGroup := h.createGroup(member, phone)
	h.requireDelivery(laterGroup, member, phone)

	phone = h.reopenDevice(phone, backup)
	h.requireNoError(phone.Sync(h.ctx))
	if texts, expected := h.readMessages(phone, group), commitCount/commitsPerMessage+1; len(texts) != expected {
		t.Errorf("the restored device read %d messages, expected %d", len(texts), expected)
	}
	h.requireDelivery(group, phone, member)
}

// The phone refreshes the leaf and closes before the tablet returns.
func TestSiblingReadsAfterARevocationWithNoOtherSiblingOnline(t *testing.T) {
	tier.SkipIfShort(t)
	for name, misuse := range map[string]func(*compromisedDevice){
		"malformed inner commit": (*compromisedDevice).submitUnusableInnerCommitWithoutTree,
		"expired records":        (*compromisedDevice).expireAccountLog,
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, colleague := h.enrolUser(), h.enrolUser()
			phone, tablet := h.linkDevice(laptop), h.linkDevice(laptop)
			group := h.createGroupWithSiblings(colleague, laptop, phone, tablet)
			tablet.Disconnect()
			misuse(h.stealDevice(laptop, group))
			h.revokeDevice(phone, laptop)
			position, err := colleague.Send(h.ctx, group, nil)
			h.requireNoError(err)
			h.requireMessageAt(phone, position)
			h.requireNoError(phone.Close())
			tablet.Connect()
			h.requireMessageAt(tablet, position)
		})
	}
}

func TestDistantSiblingReadsAfterAMalformedInnerCommitAndAReport(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone, tablet := h.linkDevice(laptop), h.linkDevice(laptop, h.withRoundTrip(200*time.Millisecond))
	group := h.createGroupWithSiblings(colleague, laptop, phone, tablet)
	h.stealDevice(laptop, group).submitUnusableInnerCommitWithoutTree()
	h.revokeDevice(phone, laptop)
	position, err := colleague.Send(h.ctx, group, nil)
	h.requireNoError(err)
	h.requireMessageAt(tablet, position)
}

func TestBothSiblingsReadTheEvictedPeriodAfterAMalformedInnerCommit(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	phone, tablet := h.linkDevice(laptop), h.linkDevice(laptop)
	group := h.createGroupWithSiblings(colleague, laptop, phone, tablet)
	phone.Disconnect()
	tablet.Disconnect()
	c, key := h.stealDevice(laptop, group), laptop.ID()
	c.submitUnusableInnerCommitWithoutTree()
	request := &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: key[:]}}}
	h.requireSuccess(c.session.Call(h.ctx, request))
	h.waitUntil("the user is evicted", func() bool { // The seal follows the reply.
		h.requireSuccess(colleague.Send(h.ctx, group, nil))
		members, err := colleague.ListMembers(group)
		return err == nil && len(members) == 1
	})
	position, err := colleague.Send(h.ctx, group, nil)
	h.requireNoError(err)
	for _, sibling := range []*fixture.Device{phone, tablet} {
		sibling.Connect()
		h.requireMessageAt(sibling, position)
		h.requireNoError(sibling.Close())
	}
}

func TestRunningCopyReadsWhatItsTwinHasRefreshed(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	group := h.createGroup(phone, member)
	twin := h.startDevice(openDevice, phone.User(), withStore(h.createStoreBackup(phone)))
	for _, pair := range [][2]*fixture.Device{{phone, twin}, {twin, phone}} {
		pair[1].Disconnect()
		h.requireNoError(pair[0].StartDerivationEpoch(h.ctx))
		h.requireSuccess(pair[0].UpdateLeaf(h.ctx, group))
		position, err := member.Send(h.ctx, group, nil)
		h.requireNoError(err)
		h.requireMessageAt(pair[0], position)
		pair[1].Connect()
		h.requireMessageAt(pair[1], position)
	}
}

func TestSealedEpochsNeedAResyncAndAnUndeletedKey(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	backup := h.createStoreBackup(phone)
	earlier := h.readStoredAccount(backup)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	later := h.readStoredAccount(h.createStoreBackup(phone))
	if sealedEpochs := h.fetchSealedEpochs(phone); len(sealedEpochs) != 0 {
		t.Fatalf("the service released %d epochs without a resync", len(sealedEpochs))
	}
	phone = h.reopenDevice(phone, backup)
	h.requireSuccess(phone.CreateGroup(h.ctx)) // This waits for the inner resync.
	sealedEpochs := h.fetchSealedEpochs(phone)
	if len(sealedEpochs) != 1 {
		t.Fatalf("the service released %d epochs, expected 1", len(sealedEpochs))
	}
	openEpoch := func(stored *storepb.Account) error {
		key, sealed := virtualclient.CatchUpSecret(stored.CatchUpSecret).DeriveKey(), sealedEpochs[0]
		return getError(virtualclient.OpenSealedEpoch(key, sealed.Ciphertext, sealed.Credential, sealed.InnerEpoch))
	}
	h.requireNoError(openEpoch(earlier))
	if later.CatchUpIndex <= sealedEpochs[0].KeyIndex || openEpoch(later) == nil {
		t.Errorf("the store that followed the commit keeps the catch-up key at index %d", later.CatchUpIndex)
	}
}

// The service lists its own key as the tablet's, and the removed laptop's key remains in the phone's store.
func TestEpochIsSealedOnlyToSignedKeysOfRemainingDevices(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	phone := h.enrolUser(p.configureDevice)
	laptop, tablet := h.linkDevice(phone), h.linkDevice(phone)
	const forgedIndex = 1000
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, update := range listAccountUpdates(frame) {
			for _, key := range update.CatchUpKeys {
				key.Index, key.PublicKey = forgedIndex, virtualclient.GenerateChainKey().Public
			}
		}
	})
	h.requireNoError(tablet.StartDerivationEpoch(h.ctx))
	h.requireNoError(phone.SyncAccount(h.ctx))
	requests := make(chan *korvelv1.InnerCommitRequest, 16)
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if commit := request.GetRevoke().GetInnerCommit(); commit != nil {
			requests <- commit
		} else if commit := request.GetInnerCommit(); commit != nil {
			requests <- commit
		}
	}))
	laptop.Disconnect()
	tablet.Disconnect()
	h.revokeDevice(phone, laptop)
	select {
	case request := <-requests:
		for _, sealed := range request.SealedEpochs {
			if sealed.KeyIndex == forgedIndex || engine.ID(sealed.DeviceKey) == laptop.ID() {
				t.Errorf("the epoch is sealed to key %d of device %x", sealed.KeyIndex, sealed.DeviceKey)
			}
		}
		if len(request.SealedEpochs) == 0 {
			t.Error("the inner Remove has no sealed epoch")
		}
	case <-h.ctx.Done():
		t.Fatal(context.Cause(h.ctx))
	}
}
