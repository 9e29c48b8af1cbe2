package engine_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/restore"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

// triggerCase is one run of a scenario. A device of version 3 gets a new leaf, as every device did in release 0.3.0.
type triggerCase struct {
	hasTrigger    bool
	victimOptions []option
}

func runWithControls(t *testing.T, run func(*harness, triggerCase)) {
	for name, c := range map[string]triggerCase{
		"trigger":                     {hasTrigger: true},
		"control without the trigger": {},
		"control with a new leaf":     {true, []option{withClientVersion3}},
	} {
		t.Run(name, func(t *testing.T) { run(newHarness(t), c) })
	}
}

func (h *harness) startOwnCluster(configure func(*node.Config)) {
	var err error
	h.Fixture, err = fixture.Start(h.ctx, localcluster.Options{NodeCount: 1, Configure: configure})
	h.requireNoError(err)
	h.Cleanup(func() { _ = h.Close() })
}

// The backup has the entry and the message, so the restore loses nothing.
func TestRecoveryEntryIsUsableAfterARestore(t *testing.T) {
	tier.SkipIfShort(t)
	runWithControls(t, func(h *harness, c triggerCase) {
		h.startOwnCluster(nil)
		g := createStolenGroup(h, h.enrolUser(c.victimOptions...))
		g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
		h.revokeUntilDone(g.phone, g.laptop)
		position := grouptest.Must(g.sender.Send(h.ctx, g.id, nil))
		if directory := h.TempDir(); c.hasTrigger {
			h.requireNoError(h.Cluster.CreateBackup(h.ctx, directory))
			h.requireNoError(h.Cluster.RestoreBackup(h.ctx, directory))
			h.requireSuccess(h.Cluster.ResumeShards(h.ctx, restore.Options{}))
			h.requireSuccess(g.sender.Send(h.ctx, g.id, nil))
		}
		g.victim.Connect()
		h.requireMessageAt(g.victim, position)
	})
}

// The victim goes offline after it has noticed the commit, and before the repair.
func TestRecoveryEntryIsUsedBeforeALaterRemoval(t *testing.T) {
	runWithControls(t, func(h *harness, c triggerCase) {
		g := createStolenGroup(h, h.enrolUser(append(c.victimOptions, withoutBackgroundCommits)...))
		victimKey := h.exportSecrets(g.victim).DeviceKey
		g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
		g.victim.Connect()
		h.receiveEvent(g.victim, engine.EventMalformedCommit)
		h.requireNoError(g.victim.Close())
		h.revokeUntilDone(g.phone, g.laptop)
		position := grouptest.Must(g.sender.Send(h.ctx, g.id, nil))
		if c.hasTrigger {
			h.requireSuccess(g.sender.RemoveMembers(h.ctx, g.id, g.victim.User()))
			session := h.OpenSession(g.victim.User(), victimKey)
			h.waitUntil("the account's index has the removal", func() bool {
				body := &korvelv1.Request_SyncAccount{SyncAccount: &korvelv1.SyncAccountRequest{}}
				memberships := grouptest.Must(session.Call(h.ctx, &korvelv1.Request{Body: body})).GetAccount().GetMemberships()
				return len(memberships) == 0 || memberships[0].State == korvelv1.Membership_REMOVED
			})
		}
		victim := h.startDevice(openDevice, g.victim.User(), append(c.victimOptions, withStore(g.victim.Config.Store))...)
		h.requireMessageAt(victim, position)
	})
}

// submitCommitWithEntry makes a commit that has a valid entry for recoveryKey, and publishes a wrong external_pub.
func (c *compromisedDevice) submitCommitWithEntry(keyEpoch uint64, recoveryKey []byte) {
	held := c.Groups[c.group]
	generation := virtualclient.Generation{EpochID: c.Keyring.Current().ID(), Number: 1000 + uint32(held.Group.Epoch())}
	result := grouptest.Must(c.Keyring.Commit(generation, held.Group, mls.CommitOptions{RecoveryKeys: [][]byte{recoveryKey}}))
	wrong := c.replaceSecret(c.Config, result.Group, func(s *mls.MemberSecrets) { s.ExternalSecret = generateSecret() })
	c.submitCommitRequest(result.Group, &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), GroupInfo: grouptest.Must(wrong.SignGroupInfo(mls.GroupInfoOptions{})).Marshal(),
		KeyTable: &korvelv1.KeyTable{Recipients: [][]byte{korvelv1.EncodeRecoveryRecipient(keyEpoch)}, Entries: result.RecoveryEntries},
	})
}

func (c *compromisedDevice) submitCommitRequest(next *mls.Group, request *korvelv1.CommitRequest) {
	response, err := c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: &korvelv1.Request_Commit{Commit: request}})
	if err != nil || response.GetCommit().GetSequence() == 0 {
		c.Fatalf("the commit was not accepted: %v, %v", response, err)
	}
	held := c.Groups[c.group]
	held.Group = next
	c.Groups[c.group] = held
}

// While a user is evicted, get_recovery reads the commits from the eviction's evidence.
func TestWrongExternalKeyOfAnEntrysCommitIsNoticedDuringAnEviction(t *testing.T) {
	tier.SkipIfShort(t)
	runWithControls(t, func(h *harness, c triggerCase) {
		evicted := h.enrolUser()
		h.linkDevice(evicted).Disconnect()
		g := createStolenGroup(h, h.enrolUser(c.victimOptions...), evicted)
		if c.hasTrigger {
			evicted.Connect()
			g.stealCurrentState(evicted).revokeItself()
			h.waitUntil("the user is evicted", func() bool {
				h.requireSuccess(g.sender.Send(h.ctx, g.id, nil))
				return !slices.Contains(grouptest.Must(g.sender.ListMembers(g.id)), evicted.User())
			})
			g.thief = g.stealCurrentState(h.startDevice(openDevice, g.laptop.User(), withStore(g.laptop.Config.Store)))
		}
		g.sender.Disconnect() // They would commit to replace the wrong key.
		g.phone.Disconnect()
		state := g.thief.Groups[g.id].Group
		g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
		g.thief.submitCommitWithEntry(state.Epoch(), state.DeriveRecoveryKey().Public)
		g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
		g.sender.Connect()
		g.phone.Connect()
		h.revokeUntilDone(g.phone, g.laptop)
		h.requireOfflineDelivery(g.id, g.sender, g.victim)
	})
}

// A device that has used an entry keeps unrepaired_epoch until its first message, which may follow the entry's expiry.
func TestFirstSendAfterTheEntriesHaveExpiredReplacesNoLeaf(t *testing.T) {
	tier.SkipIfShort(t)
	for name, hasTrigger := range map[string]bool{"trigger": true, "control with an earlier send": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			const retention = 5 * time.Second
			h.startOwnCluster(func(config *node.Config) { config.Service.Retention.Duration = retention })
			bystander := h.enrolUser()
			g := createStolenGroup(h, h.enrolUser(), bystander)
			bystander.Connect()
			g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
			h.revokeUntilDone(g.phone, g.laptop)
			h.requireOfflineDelivery(g.id, g.sender, g.victim, bystander)
			if !hasTrigger {
				h.requireDelivery(g.id, g.victim, bystander)
			}
			for range 20 { // These write a new checkpoint of the tree.
				h.requireSuccess(g.sender.UpdateLeaf(h.ctx, g.id))
			}
			h.requireDelivery(g.id, g.sender, g.victim, bystander, g.phone)
			time.Sleep(2 * retention)
			leafKey := h.findLeafKey(g.sender, g.id, bystander)
			h.requireDelivery(g.id, g.victim, g.sender, bystander)
			if !bytes.Equal(h.findLeafKey(g.sender, g.id, bystander), leafKey) {
				t.Fatal("the victim's first message has replaced the leaf of a member who was never desynchronized")
			}
		})
	}
}

// A device of 0.3.0 reports a sibling's commit as verified whatever its external_pub.
func TestWrongExternalKeyThatVersion3HasVerifiedGetsAnEntry(t *testing.T) {
	runWithControls(t, func(h *harness, c triggerCase) {
		secondLaptop := h.enrolUser()
		secondPhone := h.linkDevice(secondLaptop, withoutBackgroundCommits)
		g := createStolenGroup(h, h.enrolUser(c.victimOptions...), secondLaptop)
		verifier := h.copyDevice(g.phone, g.id).session // It announces no client version.
		g.sender.Disconnect()                           // They would commit to replace the wrong key.
		g.phone.Disconnect()
		secondPhone.Disconnect()
		h.requireNoError(secondLaptop.Close())
		g.thief.submitHostileCommit(hostileCommit{hasWrongExternalKey: true})
		if epoch := g.thief.Groups[g.id].Group.Epoch(); c.hasTrigger {
			report := &korvelv1.ReportVerifiedEpochsRequest{FirstEpoch: 1, LastEpoch: epoch, AfterSequence: 1}
			h.requireSuccess(verifier.Call(h.ctx, &korvelv1.Request{GroupId: g.id[:], Body: &korvelv1.Request_ReportVerifiedEpochs{ReportVerifiedEpochs: report}}))
		}
		secondThief := g.stealCurrentState(h.startDevice(openDevice, secondLaptop.User(), withStore(secondLaptop.Config.Store), withoutBackgroundCommits))
		secondThief.submitHostileCommit(hostileCommit{victim: g.victim})
		h.requireNoError(secondPhone.Close())
		secondPhone = h.startDevice(openDevice, secondPhone.User(), withStore(secondPhone.Config.Store))
		g.sender.Connect()
		g.phone.Connect()
		h.revokeUntilDone(g.phone, g.laptop)
		h.revokeUntilDone(secondPhone, secondLaptop)
		h.requireOfflineDelivery(g.id, g.sender, g.victim)
	})
}
