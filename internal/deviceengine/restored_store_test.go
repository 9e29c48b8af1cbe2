package deviceengine_test

import (
	"testing"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/deviceengine"
	"korvel.example/korvel/internal/deviceengine/storepb"
	"korvel.example/korvel/internal/fixture"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (h *harness) createStoreBackup(d *fixture.Device) store.Store {
	h.Helper()
	h.requireNoError(d.Sync(h.ctx))
	return h.copyStore(d.Config.Store)
}

func (h *harness) readStoredAccount(source store.Store) *storepb.Account {
	h.Helper()
	stored := &storepb.Account{}
	encoded, err := source.Get("account")
	h.requireNoError(err)
	h.requireNoError(stored.UnmarshalVT(encoded))
	return stored
}

func TestRestoredStoreGetsUnusedEpochs(t *testing.T) {
	for name, test := range map[string]struct {
		commitCount    int
		isSiblingNewer bool
	}{"after eight inner commits": {8, false}, "from a newer sibling": {1, true}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			phone, member := h.enrolUser(), h.enrolUser()
			group, sibling := h.createGroup(phone, member), h.linkDevice(phone)
			backup := h.createStoreBackup(phone)
			for range test.commitCount {
				h.requireNoError(phone.StartDerivationEpoch(h.ctx))
			}
			h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
			if test.isSiblingNewer {
				h.requireNoError(sibling.Close())
				sibling = h.linkDevice(phone)
				h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
			}
			h.requireDelivery(group, member, sibling)

			if texts := h.readMessages(h.reopenDevice(phone, backup), group); len(texts) != 1 {
				t.Errorf("the restored device read %d messages, expected 1", len(texts))
			}
		})
	}
}

func TestRestoredStoreReplacesKeyPackagesOfMissedEpochs(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	laptop := h.linkDevice(phone)
	backup := h.createStoreBackup(phone)
	h.revokeDevice(phone, laptop)
	h.requireNoError(phone.UploadKeyPackages(h.ctx, 32))
	phone = h.reopenDevice(phone, backup)
	h.requireSuccess(phone.CreateGroup(h.ctx)) // This waits for the inner resync.
	session := h.OpenSession(phone.User(), phone.PrivateKey())
	h.waitUntil("the last-resort KeyPackage is current", func() bool {
		body := &korvelv1.Request_CountKeyPackages{CountKeyPackages: &korvelv1.CountKeyPackagesRequest{}}
		response, err := session.Call(h.ctx, &korvelv1.Request{Body: body})
		h.requireNoError(err)
		return response.GetKeyPackageCount().HasLastResort
	})

	phone.Disconnect()
	group, err := member.CreateGroupWith(h.ctx, phone.User())
	h.requireNoError(err)
	h.requireSuccess(member.Send(h.ctx, group, []byte("first")))
	phone.Connect()
	h.requireNextMessage(phone, "first")
}

func TestLinkByRestoredStoreTransfersMissedEpochs(t *testing.T) {
	h := newHarness(t)
	phone := h.enrolUser()
	h.linkDevice(phone)
	backup := h.createStoreBackup(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	missedID := h.exportSecrets(phone).Keyring.Current().ID()
	h.requireNoError(phone.Close())

	// With no background work, ApproveLink itself makes the inner resync.
	phone = h.startDevice(openDevice, phone.User(), withStore(backup), func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
	if h.exportSecrets(h.linkDevice(phone)).Keyring.FindEpoch(missedID) == nil {
		t.Error("the new device lacks the derivation epoch that its approver had missed")
	}
}

// linkWithoutEscrowKey links a device that does not accept the escrow key, like one of release 0.2.0.
func (h *harness) linkWithoutEscrowKey(sibling *fixture.Device) *fixture.Device {
	p := h.startProxy()
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if link := request.GetRequestLink(); link != nil {
			link.AcceptsEscrowKey = false
		}
	}))
	return h.linkDevice(sibling, p.configureDevice, func(config *deviceengine.Config) { config.Hooks.DisableRefresh = true })
}

func TestStoreFromBeforeTheEscrowKeySendsWithoutSibling(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	group, tablet := h.createGroup(phone, member), h.linkWithoutEscrowKey(phone)
	backup := h.createStoreBackup(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	for _, d := range []*fixture.Device{phone, tablet} { // A reservation names the new epoch's key as the escrow key.
		d = h.reopenDevice(d, d.Config.Store)
		h.requireNoError(d.SyncAccount(h.ctx))
		h.requireNoError(d.UploadKeyPackages(h.ctx, 1))
		h.requireNoError(d.Close())
	}
	phone = h.reopenDevice(phone, backup)
	h.requireSuccess(phone.UpdateLeaf(h.ctx, group))
	h.requireDelivery(group, phone, member)
}

func TestUpgradedStoreObtainsTheEscrowKey(t *testing.T) {
	h := newHarness(t)
	laptop := h.enrolUser()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.DropEarlierEpochs())
	phone := h.linkWithoutEscrowKey(laptop)
	h.requireNoError(phone.Close())
	stored := h.readStoredAccount(phone.Config.Store)
	expectedSeeds := string(stored.RetiredSigningSeeds)
	stored.FormatVersion, stored.RetiredSigningSeeds = 2, nil
	encoded, err := stored.MarshalVT()
	h.requireNoError(err)
	h.requireNoError(phone.Config.Store.Write([]store.Change{{Key: "account", Value: encoded}}))

	phone = h.reopenDevice(phone, phone.Config.Store)
	h.waitUntil("the store has the escrow key", func() bool {
		return expectedSeeds != "" && string(h.readStoredAccount(phone.Config.Store).RetiredSigningSeeds) == expectedSeeds
	})
}
