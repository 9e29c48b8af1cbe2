package engine_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/engine/storepb"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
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
			backup := h.createBackupWithoutCatchUpKey(phone)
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
	backup := h.createBackupWithoutCatchUpKey(phone)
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
	backup := h.createBackupWithoutCatchUpKey(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	missedID := h.exportSecrets(phone).Keyring.Current().ID()
	h.requireNoError(phone.Close())

	// With no background work, ApproveLink itself makes the inner resync.
	phone = h.startDevice(openDevice, phone.User(), withStore(backup), func(config *engine.Config) { config.Hooks.DisableRefresh = true })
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
	return h.linkDevice(sibling, p.configureDevice, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
}

func TestStoreFromBeforeTheEscrowKeySendsWithoutSibling(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	group, tablet := h.createGroup(phone, member), h.linkWithoutEscrowKey(phone)
	backup := h.createBackupWithoutCatchUpKey(phone)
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
	expectedSeeds := h.deleteRetiredSigningSeeds(phone, 2)

	phone = h.reopenDevice(phone, phone.Config.Store)
	h.waitUntil("the store has the escrow key", func() bool {
		return string(h.readStoredAccount(phone.Config.Store).RetiredSigningSeeds) == expectedSeeds
	})
}

// requireMessageAfterRestore makes an inner commit that the backup of d cannot follow, and restores that backup.
func (h *harness) requireMessageAfterRestore(d, member, sibling *fixture.Device, group engine.GroupID) *fixture.Device {
	h.Helper()
	backup := h.createBackupWithoutCatchUpKey(d)
	h.requireNoError(d.StartDerivationEpoch(h.ctx))
	h.requireSuccess(d.UpdateLeaf(h.ctx, group))
	h.requireDelivery(group, member, sibling)
	d = h.reopenDevice(d, backup)
	h.readMessages(d, group)
	return d
}

func TestSecondRestoreAfterAnUnansweredResync(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	backup := h.createBackupWithoutCatchUpKey(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	phone = h.reopenDevice(phone, backup)
	group := h.createGroup(phone, member)
	h.requireMessageAfterRestore(phone, member, h.linkDevice(phone), group)
}

func TestRestoredSiblingServesAnotherRestoredStore(t *testing.T) {
	h := newHarness(t)
	phone, member := h.enrolUser(), h.enrolUser()
	group, tablet := h.createGroup(phone, member), h.linkDevice(phone)
	phoneBackup, tabletBackup := h.createBackupWithoutCatchUpKey(phone), h.createStoreBackup(tablet)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	h.requireNoError(tablet.StartDerivationEpoch(h.ctx))
	h.requireSuccess(tablet.UpdateLeaf(h.ctx, group))
	h.requireDelivery(group, member, phone, tablet)
	h.readMessages(h.reopenDevice(phone, phoneBackup), group)
	h.readMessages(h.reopenDevice(tablet, tabletBackup), group)
}

func TestRestartContinuesTheWaitForATransfer(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	phone := h.enrolUser()
	h.requireNoError(h.linkDevice(phone).Close())
	backup := h.createBackupWithoutCatchUpKey(phone)
	h.requireNoError(phone.StartDerivationEpoch(h.ctx))
	phone = h.reopenDevice(phone, backup)
	h.requireSuccess(phone.CreateGroup(h.ctx)) // This waits for the inner resync.
	start := time.Now()
	h.linkDevice(h.reopenDevice(phone, phone.Config.Store))
	if duration := time.Since(start); duration < 5*time.Second {
		t.Errorf("the restarted device waited %v for its sibling, expected 5 s", duration)
	}
}

func TestLinkedDeviceObtainsTheEscrowKeyThatItsApproverLacks(t *testing.T) {
	h := newHarness(t)
	laptop := h.enrolUser()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.DropEarlierEpochs())
	phone := h.linkWithoutEscrowKey(laptop)
	expectedSeeds := h.deleteRetiredSigningSeeds(phone, 3)
	laptop.Disconnect() // The approver sees the resync before the key's holder does.
	tablet := h.linkDevice(h.reopenDevice(phone, phone.Config.Store))
	time.AfterFunc(200*time.Millisecond, laptop.Connect)
	h.waitUntil("the store has the escrow key", func() bool {
		return string(h.readStoredAccount(tablet.Config.Store).RetiredSigningSeeds) == expectedSeeds
	})
}

// deleteRetiredSigningSeeds closes d, and leaves its store without them and with formatVersion.
func (h *harness) deleteRetiredSigningSeeds(d *fixture.Device, formatVersion uint32) (seeds string) {
	h.requireNoError(d.Close())
	stored := h.readStoredAccount(d.Config.Store)
	if seeds = string(stored.RetiredSigningSeeds); seeds == "" {
		h.Fatal("the store has no retired signing seed")
	}
	stored.FormatVersion, stored.RetiredSigningSeeds = formatVersion, nil
	encoded, err := stored.MarshalVT()
	h.requireNoError(err)
	h.requireNoError(d.Config.Store.Write([]store.Change{{Key: "account", Value: encoded}}))
	return seeds
}

func TestHolderOfTheEscrowKeyAnswersAfterASiblingThatLacksIt(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop := h.enrolUser()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.DropEarlierEpochs())
	phone := h.linkWithoutEscrowKey(laptop)
	expectedSeeds := h.deleteRetiredSigningSeeds(phone, 3)
	h.requireNoError(laptop.Close())
	p := h.startProxy()
	var hasAnswered atomic.Bool
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, update := range listAccountUpdates(frame) {
			for _, record := range update.Records {
				hasAnswered.CompareAndSwap(false, record.Kind == korvelv1.AccountRecord_INNER_MESSAGE)
			}
		}
	})
	tablet := h.linkDevice(h.startDevice(openDevice, phone.User(), withStore(phone.Config.Store), p.configureDevice))
	h.waitUntil("the approver has answered the resync", hasAnswered.Load)
	h.reopenDevice(laptop, laptop.Config.Store)
	h.waitUntil("the store has the escrow key", func() bool {
		return strings.Contains(string(h.readStoredAccount(tablet.Config.Store).RetiredSigningSeeds), expectedSeeds)
	})
}

func TestLinkedDeviceReadsAnEvictedPeriodAlthoughNoHolderOfTheEscrowKeyConnects(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.DropEarlierEpochs())
	group := h.createGroup(laptop, colleague)
	phone := h.linkWithoutEscrowKey(laptop)
	h.deleteRetiredSigningSeeds(phone, 3)
	h.requireNoError(laptop.Close())
	getEpoch := func() uint64 { return h.exportSecrets(colleague).Groups[group].Group.Epoch() }
	initialEpoch := getEpoch()
	phone = h.reopenDevice(phone, phone.Config.Store)
	tablet := h.linkDevice(phone)
	h.waitUntil("the leaf is updated", func() bool { return getEpoch() > initialEpoch })
	h.evictUser(group, colleague, phone, tablet)
	h.requireOfflineDelivery(group, colleague, tablet)
}

// The user is added from a KeyPackage that precedes the link, after the linked device has checked its leaves.
func TestLaterJoinUpdatesALeafWhoseEscrowKeyTheDeviceLacks(t *testing.T) {
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	h.revokeDevice(laptop, h.linkDevice(laptop)) // This voids the KeyPackages of the first epoch.
	h.requireNoError(laptop.Sync(h.ctx))
	earlier := h.createGroup(laptop, colleague)
	h.requireSuccess(laptop.DropEarlierEpochs())
	phone := h.linkWithoutEscrowKey(laptop)
	h.deleteRetiredSigningSeeds(phone, 3)
	h.requireNoError(laptop.Close())
	initialEpoch := h.getEpoch(colleague, earlier)
	phone = h.reopenDevice(phone, phone.Config.Store)
	h.waitUntil("the earlier leaf is updated", func() bool { return h.getEpoch(colleague, earlier) > initialEpoch })
	group := h.createGroup(colleague, phone)
	h.waitUntil("the later leaf is updated", func() bool { return h.getEpoch(colleague, group) > 1 })
}

// The upgraded phone can rejoin before the tablet has answered its request for the escrow key.
func TestEvictedPeriodWaitsForTheEscrowKey(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	laptop, colleague := h.enrolUser(), h.enrolUser()
	h.requireNoError(laptop.StartDerivationEpoch(h.ctx))
	h.requireSuccess(laptop.DropEarlierEpochs())
	group, tablet := h.createGroup(laptop, colleague), h.linkDevice(laptop)
	phone := h.linkWithoutEscrowKey(laptop)
	h.deleteRetiredSigningSeeds(phone, 2)
	h.evictUser(group, colleague, laptop, tablet)
	position, err := colleague.Send(h.ctx, group, nil)
	h.requireNoError(err)
	tablet.Connect()
	h.requireMessageAt(tablet, position)
	h.requireNoError(tablet.Close())
	h.startDevice(openDevice, tablet.User(), withStore(tablet.Config.Store), h.withRoundTrip(200*time.Millisecond))
	h.requireMessageAt(h.reopenDevice(phone, phone.Config.Store), position)
}
