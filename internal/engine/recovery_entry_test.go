package engine_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/stolen"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func withClientVersion3(config *engine.Config) {
	config.Hooks.ClientVersion = korvelv1.ClientVersion3
}

// stolenGroup is a group that sender has created, so that no thief has sent a Welcome.
type stolenGroup struct {
	*harness
	id                            engine.GroupID
	sender, victim, laptop, phone *fixture.Device
	thief                         *compromisedDevice
	// leafKeys holds each user's leaf key before the theft.
	leafKeys map[string][]byte
}

// createStolenGroup disconnects the victim and others.
func createStolenGroup(h *harness, victim *fixture.Device, others ...*fixture.Device) *stolenGroup {
	g := &stolenGroup{harness: h, sender: h.enrolUser(), victim: victim, laptop: h.enrolUser(), leafKeys: map[string][]byte{}}
	g.phone = h.linkDevice(g.laptop)
	members := append([]*fixture.Device{g.phone, victim}, others...)
	g.id = h.createGroup(g.sender, members...)
	for _, member := range members {
		g.leafKeys[member.User()] = h.findLeafKey(g.sender, g.id, member)
	}
	for _, member := range members[1:] {
		h.requireNoError(member.SyncGroup(h.ctx, g.id))
		member.Disconnect()
	}
	g.thief = g.stealCurrentState(g.laptop)
	return g
}

func (g *stolenGroup) stealCurrentState(d *fixture.Device) *compromisedDevice {
	g.requireNoError(d.SyncGroup(g.ctx, g.id))
	return g.stealDevice(d, g.id)
}

func (g *stolenGroup) requireLeafKept(member *fixture.Device, expected bool) {
	g.Helper()
	if isKept := bytes.Equal(g.findLeafKey(g.sender, g.id, member), g.leafKeys[member.User()]); isKept != expected {
		g.Fatalf("the leaf of %s is kept: %t, expected %t", member.User(), isKept, expected)
	}
}

// hostileCommit describes the defects of a commit whose leaf the siblings can derive.
type hostileCommit struct {
	// victim, if not nil, gets a wrong path secret.
	victim              *fixture.Device
	hasWrongExternalKey bool
	// forgedKeyEpochs get entries that do not decrypt.
	forgedKeyEpochs []uint64
}

// submitHostileCommit advances the state of c.
func (c *compromisedDevice) submitHostileCommit(hostile hostileCommit) {
	held := c.Groups[c.group]
	var result *virtualclient.Committed
	commit := func(state *mls.Group) (err error) {
		generation := virtualclient.Generation{EpochID: c.Keyring.Current().ID(), Number: 1000 + uint32(state.Epoch())}
		result, err = c.Keyring.Commit(generation, state, mls.CommitOptions{})
		return err
	}
	if hostile.victim == nil {
		c.requireNoError(commit(held.Group))
	} else {
		index, _, err := held.Group.Tree().FindLeaf([]byte(hostile.victim.User()))
		c.requireNoError(errors.Join(err, stolen.CommitWithWrongLeafKey(c.Config, held.Group, index, commit)))
	}
	if hostile.hasWrongExternalKey {
		wrong := c.replaceSecret(c.Config, result.Group, func(s *mls.MemberSecrets) { s.ExternalSecret = generateSecret() })
		result.GroupInfo = grouptest.Must(wrong.SignGroupInfo(mls.GroupInfoOptions{}))
	}
	request := &korvelv1.CommitRequest{Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal()}
	if len(hostile.forgedKeyEpochs) > 0 {
		request.KeyTable = &korvelv1.KeyTable{}
	}
	for _, epoch := range hostile.forgedKeyEpochs {
		request.KeyTable.Recipients = append(request.KeyTable.Recipients, korvelv1.EncodeRecoveryRecipient(epoch))
		request.KeyTable.Entries = append(request.KeyTable.Entries, generateSecret())
	}
	response, err := c.session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: &korvelv1.Request_Commit{Commit: request}})
	if err != nil || response.GetCommit().GetSequence() == 0 {
		c.Fatalf("the commit was not accepted: %v, %v", response, err)
	}
	held.Group = result.Group
	c.Groups[c.group] = held
}

func TestVictimOfATheftKeepsItsLeaf(t *testing.T) {
	for name, options := range map[string][]option{"with a store": nil, "without a store": {withStore(nil)}} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			bystander := h.enrolUser()
			g := createStolenGroup(h, h.enrolUser(options...), bystander)
			g.thief.submitHostileCommit(hostileCommit{})
			g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
			g.thief.submitHostileCommit(hostileCommit{})
			// The victim must follow a commit with a path, one without, and one with a proposal of the service.
			added := h.enrolUser()
			h.requireSuccess(g.sender.UpdateLeaf(h.ctx, g.id))
			h.requireSuccess(g.sender.AddMembers(h.ctx, g.id, added.User()))
			h.requireNoError(added.SyncGroup(h.ctx, g.id))
			h.requireNoError(added.LeaveGroup(h.ctx, g.id))
			h.requireNoError(g.sender.SyncGroup(h.ctx, g.id))
			h.requireSuccess(g.sender.UpdateLeaf(h.ctx, g.id))
			h.revokeUntilDone(g.phone, g.laptop)
			h.requireOfflineDelivery(g.id, g.sender, g.victim, bystander)
			g.requireLeafKept(g.victim, true)
			g.requireLeafKept(bystander, true)
			h.requireOfflineDelivery(g.id, g.victim, g.sender, bystander)
		})
	}
}

func TestRecoveryStateSurvivesARestartAndIsDeletedAfterUse(t *testing.T) {
	h := newHarness(t)
	g := createStolenGroup(h, h.enrolUser(withoutBackgroundCommits))
	g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
	g.victim.Connect()
	h.receiveEvent(g.victim, engine.EventMalformedCommit)
	source := g.victim.Config.Store
	h.requireNoError(g.victim.Close())
	h.revokeUntilDone(g.phone, g.laptop)
	position := grouptest.Must(g.sender.Send(h.ctx, g.id, nil))
	victim := h.startDevice(openDevice, g.victim.User(), withStore(source))
	h.requireMessageAt(victim, position)
	g.requireLeafKept(victim, true)
	h.requireNoError(victim.Close())
	if keyCount, _ := h.measureStore(source, "recovery/"); keyCount != 0 {
		t.Fatalf("the store has %d recovery states, expected none", keyCount)
	}
}

func TestRecoveryKeyOutlastsAWrongExternalKey(t *testing.T) {
	for _, name := range []string{"same device", "restarted device", "linked device"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			g := createStolenGroup(h, h.enrolUser(withoutBackgroundCommits))
			g.sender.Disconnect() // They would commit to replace the wrong key.
			g.phone.Disconnect()
			g.thief.submitHostileCommit(hostileCommit{hasWrongExternalKey: true})
			victim := g.victim
			victim.Connect()
			h.requireNoError(victim.SyncGroup(h.ctx, g.id))
			switch name {
			case "linked device":
				victim = h.linkDevice(victim, withoutBackgroundCommits)
				g.victim.Disconnect()
			case "restarted device":
				h.requireNoError(victim.Close())
				victim = h.startDevice(openDevice, victim.User(), withStore(victim.Config.Store), withoutBackgroundCommits)
			}
			victim.Disconnect()
			g.thief.submitHostileCommit(hostileCommit{victim: victim})
			g.sender.Connect()
			g.phone.Connect()
			h.revokeUntilDone(g.phone, g.laptop)
			h.requireOfflineDelivery(g.id, g.sender, victim)
			g.requireLeafKept(victim, true)
		})
	}
}

func TestEntriesAreRepeatedAfterASecondTheft(t *testing.T) {
	for _, name := range []string{"second thief withholds a key", "second thief forges the entries"} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			secondLaptop := h.enrolUser()
			secondPhone := h.linkDevice(secondLaptop)
			g := createStolenGroup(h, h.enrolUser(), secondLaptop)
			secondLaptop.Connect()
			g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
			h.revokeUntilDone(g.phone, g.laptop)
			secondThief := g.stealCurrentState(secondLaptop)
			if name == "second thief withholds a key" { // It is the victim's neighbour in the tree.
				secondThief.submitHostileCommit(hostileCommit{victim: g.victim})
			} else {
				keys := secondThief.listRepair().RecoveryKeys
				secondThief.submitHostileCommit(hostileCommit{forgedKeyEpochs: keys.Epochs})
			}
			h.syncAndReport(secondPhone, g.id)
			h.requireSuccess(g.sender.Send(h.ctx, g.id, nil))
			h.revokeUntilDone(secondPhone, secondLaptop)
			h.requireOfflineDelivery(g.id, g.sender, g.victim)
			g.requireLeafKept(g.victim, true)
		})
	}
}

func (c *compromisedDevice) listRepair() *korvelv1.LeaseRepairResponse {
	body := &korvelv1.Request_LeaseRepair{LeaseRepair: &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}}
	session := c.Dial(transport.Config{}).OpenSession(c.User, c.DeviceKey, transport.Handler{ClientVersion: korvelv1.ClientVersion})
	return grouptest.Must(session.Call(c.ctx, &korvelv1.Request{GroupId: c.group[:], Body: body})).GetRepairLease()
}

func TestOnlyUsersWithAnOutdatedDeviceGetANewLeaf(t *testing.T) {
	h := newHarness(t)
	mixed, current := h.enrolUser(), h.enrolUser()
	h.linkDevice(mixed, withClientVersion3).Disconnect()
	g := createStolenGroup(h, h.enrolUser(withClientVersion3), mixed, current)
	g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
	h.revokeUntilDone(g.phone, g.laptop)
	epoch := g.fetchEpoch()
	h.requireOfflineDelivery(g.id, g.sender, g.victim, mixed, current)
	g.requireLeafKept(g.victim, false)
	g.requireLeafKept(mixed, false)
	g.requireLeafKept(current, true)
	if commitCount := g.fetchEpoch() - epoch; commitCount != 1 {
		t.Fatalf("the repair took %d commits, expected 1", commitCount)
	}
}

func (g *stolenGroup) fetchEpoch() uint64 {
	g.requireNoError(g.sender.SyncGroup(g.ctx, g.id))
	return grouptest.Must(g.sender.GetGroup(g.id)).Epoch
}

func TestRepairOfAMalformedCommitReplacesOnlyTheOffender(t *testing.T) {
	for name, attack := range map[string]func(*stolenGroup){
		"wrong confirmation tag": func(g *stolenGroup) { (&attackedGroup{compromisedDevice: g.thief}).submitMalformedCommit() },
		"selective and malformed commit": func(g *stolenGroup) {
			g.thief.submitHostileCommit(hostileCommit{victim: g.victim})
			(&attackedGroup{compromisedDevice: g.thief}).submitMalformedCommit()
		},
		"wrong external_pub and malformed commit": func(g *stolenGroup) {
			g.thief.submitHostileCommit(hostileCommit{hasWrongExternalKey: true})
			(&attackedGroup{compromisedDevice: g.thief}).submitMalformedCommit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			bystander := h.enrolUser()
			g := createStolenGroup(h, h.enrolUser(), bystander)
			g.phone.Disconnect()
			g.sender.Disconnect()
			attack(g)
			g.sender.Connect()
			h.receiveEvent(g.sender, engine.EventMalformedCommit)
			h.requireOfflineDelivery(g.id, g.sender, g.victim, bystander, g.phone)
			h.requireOfflineDelivery(g.id, bystander, g.victim, g.sender, g.phone)
			g.requireLeafKept(g.victim, true)
			g.requireLeafKept(bystander, true)
			g.requireLeafKept(g.phone, false)
		})
	}
}

// A revocation voids the offender's KeyPackages. The victim's tree keys depend on that leaf.
func TestRepairEvictsAnOffenderWithAStaleLeaf(t *testing.T) {
	h := newHarness(t)
	bystander := h.enrolUser()
	g := createStolenGroup(h, h.enrolUser(), bystander)
	g.phone.Disconnect()
	g.sender.Disconnect()
	(&attackedGroup{compromisedDevice: g.thief}).submitMalformedCommit()
	g.thief.revokeItself()
	g.sender.Connect()
	h.waitUntil("the offender is evicted", func() bool {
		users, err := g.sender.ListMembers(g.id)
		return err == nil && !slices.Contains(users, g.phone.User())
	})
	h.requireOfflineDelivery(g.id, g.sender, g.victim, bystander, g.phone)
	g.requireLeafKept(g.victim, true)
}
