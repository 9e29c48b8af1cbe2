package engine_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// attackedGroup is a group of members and of a compromised device, which is about to desynchronize them.
type attackedGroup struct {
	*compromisedDevice
	members []*fixture.Device
}

// createAttackedGroup applies firstOptions to the first member.
func createAttackedGroup(h *harness, memberCount int, firstOptions ...option) *attackedGroup {
	laptop, members := h.enrolUser(), []*fixture.Device{h.enrolUser(firstOptions...)}
	for len(members) < memberCount {
		members = append(members, h.enrolUser())
	}
	return &attackedGroup{h.stealDevice(laptop, h.createGroup(laptop, members...)), members}
}

// disconnectOthers leaves only the first member online.
func (g *attackedGroup) disconnectOthers() {
	for _, member := range g.members[1:] {
		member.Disconnect()
	}
}

func (g *attackedGroup) connectOthers() {
	for _, member := range g.members[1:] {
		member.Connect()
	}
}

func (g *attackedGroup) submitMalformedCommit() {
	result := g.createUnusableCommit(g.Config, g.Groups[g.group].Group, mls.CommitOptions{})
	g.submitOuterCommit(result.Message, result.GroupInfo)
}

// submitMalformedWelcome replaces every other member in a commit that is valid as far as they can tell.
func (g *attackedGroup) submitMalformedWelcome() {
	var options mls.CommitOptions
	claimer := g.enrolUser()
	for index, member := range g.members {
		claimed, err := claimer.ClaimKeyPackage(g.ctx, member.User())
		g.requireNoError(err)
		keyPackage, err := mls.ParseKeyPackage(claimed.Data)
		g.requireNoError(err)
		options.Proposals = append(options.Proposals, mls.NewRemoveProposal(mls.LeafIndex(index+1)), mls.NewAddProposal(keyPackage))
	}
	result, err := g.Groups[g.group].Group.Commit(options)
	g.requireNoError(err)
	g.submitWithCorruptWelcome(result)
}

func (g *attackedGroup) submitWithCorruptWelcome(result *mls.CommitResult) {
	result.Welcome.EncryptedGroupInfo[0] ^= 1
	g.requireSuccess(g.session.Call(g.ctx, &korvelv1.Request{GroupId: g.group[:], Body: &korvelv1.Request_Commit{Commit: &korvelv1.CommitRequest{
		Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(), Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
	}}}))
}

func (g *attackedGroup) acquireRepairLease() {
	request := &korvelv1.LeaseRepairRequest{AfterSequence: g.Groups[g.group].Sequence}
	response, err := g.session.Call(g.ctx, &korvelv1.Request{
		GroupId: g.group[:], Body: &korvelv1.Request_LeaseRepair{LeaseRepair: request},
	})
	g.requireNoError(err)
	if !response.GetRepairLease().GetGranted() {
		g.Fatal("the repair lease was refused")
	}
}

// requireEpochCount waits until each of devices has the secrets of a later epoch than the compromised
// device started from, with no call that could start a repair, and compares the number of epochs.
func (g *attackedGroup) requireEpochCount(expected uint64, devices ...*fixture.Device) {
	g.Helper()
	expectedEpoch := g.waitForEpochCount(expected, devices...)
	g.requireDelivery(g.group, devices[0], devices[1:]...)
	g.requireEpoch(devices[0], expectedEpoch)
}

func (g *attackedGroup) waitForEpochCount(expected uint64, devices ...*fixture.Device) uint64 {
	g.Helper()
	expectedEpoch := g.Groups[g.group].Group.Epoch() + expected
	for _, d := range devices {
		g.waitUntil("a member is restored", func() bool {
			state, err := d.GetGroup(g.group)
			return err == nil && !state.NeedsResync && state.Epoch >= expectedEpoch
		})
	}
	return expectedEpoch
}

func (g *attackedGroup) requireEpoch(d *fixture.Device, expectedEpoch uint64) {
	g.Helper()
	if state, err := d.GetGroup(g.group); err != nil || state.Epoch != expectedEpoch {
		g.Fatalf("epoch is %d with error %v, expected %d", state.Epoch, err, expectedEpoch)
	}
}

// repairEpochCount counts the malformed commit, one resync and one replacement.
const repairEpochCount = 3

func TestDesynchronizedMembersAreRestoredInTwoCommits(t *testing.T) {
	tier.SkipIfShort(t)
	for name, desynchronize := range map[string]func(*attackedGroup){
		"malformed commit":  (*attackedGroup).submitMalformedCommit,
		"malformed Welcome": (*attackedGroup).submitMalformedWelcome,
		"lease held by the sender": func(g *attackedGroup) {
			g.acquireRepairLease()
			g.submitMalformedCommit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := createAttackedGroup(newHarness(t), 6)
			// With one device online, the count of epochs does not depend on whether its lease expires.
			g.disconnectOthers()
			desynchronize(g)
			g.requireEpochCount(repairEpochCount, g.members[0])
			g.connectOthers()
			g.requireEpochCount(repairEpochCount, g.members...)
		})
	}
}

func TestMessagesSentDuringARepairReachEveryMember(t *testing.T) {
	g := createAttackedGroup(newHarness(t), 6)
	offline, senders := g.members[0], g.members[1:]
	offline.Disconnect()
	g.submitMalformedCommit()
	var sends sync.WaitGroup
	for _, sender := range senders {
		g.receiveEvent(sender, engine.EventMalformedCommit)
		sends.Go(func() {
			if _, err := sender.Send(g.ctx, g.group, nil); err != nil {
				t.Error(err)
			}
		})
	}
	sends.Wait()
	offline.Connect()
	for range senders {
		g.receiveEvent(offline, engine.EventMessage)
	}
}

func TestConcurrentCallsShareOneResync(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	g := createAttackedGroup(h, 1, p.configureDevice, func(config *engine.Config) { config.Hooks.DisableRefresh = true })
	g.submitMalformedCommit()
	g.receiveEvent(g.members[0], engine.EventMalformedCommit)
	var commitCount atomic.Int32
	p.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetCommit() != nil {
			commitCount.Add(1)
		}
	}))
	var calls sync.WaitGroup
	for range 16 {
		calls.Go(func() {
			if err := g.members[0].SyncGroup(g.ctx, g.group); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	if count := commitCount.Load(); count != 1 {
		t.Errorf("the device sent %d commits, expected 1", count)
	}
}

func TestRepairLeaseAloneChangesNothing(t *testing.T) {
	g := createAttackedGroup(newHarness(t), 2)
	g.acquireRepairLease()
	g.requireSuccess(g.members[0].UpdateLeaf(g.ctx, g.group))
	g.requireEpochCount(1, g.members...)
}

// interruptRepair lets only the first member repair, and calls interrupt once it has claimed every KeyPackage.
func interruptRepair(t *testing.T, interrupt func(*attackedGroup)) *attackedGroup {
	h := newHarness(t)
	p := h.startProxy()
	g := createAttackedGroup(h, 4, p.configureDevice)
	g.disconnectOthers()
	claimed, resumed, remainingCount := make(chan struct{}), make(chan struct{}), len(g.members)-1
	defer close(resumed)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if response.GetKeyPackage() == nil {
				continue
			} else if remainingCount--; remainingCount == 0 {
				close(claimed)
				<-resumed
			}
		}
	})
	g.submitMalformedCommit()
	select {
	case <-claimed:
		interrupt(g)
	case <-h.ctx.Done():
		t.Fatal("timeout waiting for the claims")
	}
	return g
}

func TestRepairDoesNotAddARemovedUser(t *testing.T) {
	g := interruptRepair(t, func(g *attackedGroup) {
		g.members[1].Connect()
		g.requireNoError(g.members[1].ResyncGroup(g.ctx, g.group))
		g.requireSuccess(g.members[1].RemoveMembers(g.ctx, g.group, g.members[3].User()))
	})
	g.members[2].Connect()
	g.requireDelivery(g.group, g.members[0], g.members[1:3]...)
	if users, err := g.members[0].ListMembers(g.group); err != nil || slices.Contains(users, g.members[3].User()) {
		t.Fatalf("members are %v with error %v, expected no %s", users, err, g.members[3].User())
	}
}

func TestRepairSkipsAKeyPackageThatARevocationHasVoided(t *testing.T) {
	g := interruptRepair(t, func(g *attackedGroup) {
		revoked, key := g.stealDevice(g.members[3], g.group), g.members[3].ID()
		g.requireSuccess(revoked.session.Call(g.ctx, &korvelv1.Request{
			Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{DeviceKey: key[:]}},
		}))
	})
	repairedEpoch := g.waitForEpochCount(repairEpochCount, g.members[0])
	g.members[1].Connect()
	g.members[2].Connect()
	g.waitForEpochCount(repairEpochCount, g.members[:3]...)
	g.requireEpoch(g.members[0], repairedEpoch)
	secrets, err := g.members[0].ExportSecrets()
	g.requireNoError(err)
	g.requireDelivery(g.group, g.members[0], g.members[1:3]...)
	g.requireEpoch(g.members[0], repairedEpoch+1) // The sender has evicted the user, who has no device left.
	_, expected, _ := g.Groups[g.group].Group.Tree().FindLeaf([]byte(g.members[3].User()))
	if _, actual, err := secrets.Groups[g.group].Group.Tree().FindLeaf([]byte(g.members[3].User())); err != nil || !slices.Equal(actual.EncryptionKey, expected.EncryptionKey) {
		t.Fatalf("the revoked user's leaf was replaced, or is unreadable: %v", err)
	}
}

func TestRepairIsolatesAnInvalidKeyPackage(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	g := createAttackedGroup(h, 5, p.configureDevice)
	g.disconnectOthers()
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			if data := response.GetKeyPackage().GetKeyPackage(); bytes.Contains(data, []byte(g.members[4].User())) {
				data[len(data)-1] ^= 1
			}
		}
	})
	g.submitMalformedCommit()
	g.receiveEvent(g.members[0], engine.EventMalformedCommit)
	// One commit replaces the first two leaves, two others one each, and the sender's evicts the last member.
	g.requireSuccess(g.members[0].Send(g.ctx, g.group, nil))
	g.requireEpochCount(repairEpochCount+3, g.members[0])
	g.connectOthers()
	// The last member rejoins, and finds no leaf to replace.
	g.requireEpochCount(repairEpochCount+4, g.members...)
}

func TestRestoredMemberFinishesAStalledRepairBeforeItSends(t *testing.T) {
	tier.SkipIfShort(t)
	for _, memberCount := range []int{3, 12} { // Only the larger repair needs the lease.
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			g := createAttackedGroup(newHarness(t), memberCount)
			g.disconnectOthers()
			g.acquireRepairLease()
			g.submitMalformedCommit()
			sender := g.members[0]
			g.receiveEvent(sender, engine.EventMalformedCommit)
			g.requireNoError(sender.ResyncGroup(g.ctx, g.group))
			sender = g.reopenDevice(sender, sender.Config.Store)
			position, err := sender.Send(g.ctx, g.group, nil)
			g.requireNoError(err)
			g.connectOthers()
			for _, member := range g.members[1:] {
				g.receiveEvent(member, engine.EventMalformedCommit)
				if joined := g.receiveEvent(member, engine.EventJoined); joined.Sequence > position.Sequence {
					t.Fatalf("a member joined at sequence %d, after message %d", joined.Sequence, position.Sequence)
				}
				g.receiveEvent(member, engine.EventMessage)
			}
		})
	}
}
