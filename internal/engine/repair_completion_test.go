package engine_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/test/tier"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func withoutBackgroundCommits(config *engine.Config) { config.Hooks.DisableRefresh = true }

// requireOfflineDelivery connects receivers only after sender's message is in the log.
func (h *harness) requireOfflineDelivery(group engine.GroupID, sender *fixture.Device, receivers ...*fixture.Device) {
	h.Helper()
	position, err := sender.Send(h.ctx, group, nil)
	h.requireNoError(err)
	for _, receiver := range receivers {
		receiver.Connect()
		h.requireMessageAt(receiver, position)
	}
}

// requireMessageAt skips the events before position.
func (h *harness) requireMessageAt(receiver *fixture.Device, position engine.Position) {
	h.Helper()
	var event engine.Event
	for max(event.Sequence, event.LastSequence) < position.Sequence {
		var err error
		event, err = receiver.Receive(h.ctx)
		h.requireNoError(err)
	}
	if event.Kind != engine.EventMessage || event.Sequence != position.Sequence {
		h.Fatalf("got event %+v, expected message %d", event, position.Sequence)
	}
}

func TestSenderThatSawNoMalformedCommitRestoresOfflineMembers(t *testing.T) {
	tier.SkipIfShort(t)
	// phone has resynced after the malformed commit. Its leaf was hijacked earlier, so it has not processed that.
	for name, selectSender := range map[string]func(g *attackedGroup, phone *fixture.Device) *fixture.Device{
		"sibling": func(_ *attackedGroup, phone *fixture.Device) *fixture.Device { return phone },
		"reopened sibling": func(g *attackedGroup, phone *fixture.Device) *fixture.Device {
			return g.reopenDevice(phone, phone.Config.Store)
		},
		"linked device": func(g *attackedGroup, phone *fixture.Device) *fixture.Device { return g.linkDevice(phone) },
		"recovered device": func(g *attackedGroup, phone *fixture.Device) *fixture.Device {
			approve := func(_, code string) error { return phone.ApproveRecovery(g.ctx, code) }
			return g.startDevice(fixture.RecoverWithApprover(approve), phone.User())
		},
		"added user": func(g *attackedGroup, phone *fixture.Device) *fixture.Device {
			added := g.enrolUser()
			g.requireSuccess(phone.AddMembers(g.ctx, g.group, added.User()))
			return added
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			laptop, members := h.enrolUser(), []*fixture.Device{h.enrolUser(), h.enrolUser()}
			group := h.createGroup(laptop, members...)
			phone := h.linkDevice(laptop)
			g := &attackedGroup{h.stealDevice(laptop, group), members}
			for _, d := range append(members, phone) {
				d.Disconnect()
			}
			hijack, err := g.Groups[group].Group.Commit(mls.CommitOptions{})
			h.requireNoError(err)
			g.submitOuterCommit(hijack.Message, hijack.GroupInfo)
			malformed := g.createUnusableCommit(g.Config, hijack.Group, mls.CommitOptions{})
			g.submitOuterCommit(malformed.Message, malformed.GroupInfo)
			phone.Connect()
			h.requireNoError(phone.SyncGroup(h.ctx, group))
			h.requireOfflineDelivery(group, selectSender(g, phone), members...)
		})
	}
}

func TestReturningEvictedUserRestoresOfflineMembers(t *testing.T) {
	tier.SkipIfShort(t)
	h := newHarness(t)
	stolen, colleague, laptop := h.enrolUser(), h.enrolUser(), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(stolen, colleague, phone)
	h.evictUser(group, colleague, laptop, phone)
	colleague.Disconnect()
	h.requireNoError(stolen.SyncGroup(h.ctx, group))
	(&attackedGroup{compromisedDevice: h.stealDevice(stolen, group)}).submitMalformedCommit()
	phone.Connect()
	h.requireOfflineDelivery(group, phone, colleague)
}

func TestResyncAgainstAWrongExternalKeyRestoresOfflineMembers(t *testing.T) {
	g := createAttackedGroup(newHarness(t), 2, withoutBackgroundCommits)
	g.disconnectOthers()
	g.installRandomLeafWithWrongExternalKey()
	g.requireNoError(g.members[0].ResyncGroup(g.ctx, g.group))
	g.requireOfflineDelivery(g.group, g.members[0], g.members[1])
}

func TestRepairRestoresAUserWhomTheMalformedCommitAdded(t *testing.T) {
	g := createAttackedGroup(newHarness(t), 1)
	added := g.enrolUser()
	claimed, err := g.members[0].ClaimKeyPackage(g.ctx, added.User())
	g.requireNoError(err)
	keyPackage, err := mls.ParseKeyPackage(claimed.Data)
	g.requireNoError(err)
	added.Disconnect()
	options := mls.CommitOptions{Proposals: []*mls.Proposal{mls.NewAddProposal(keyPackage)}}
	g.submitWithCorruptWelcome(g.createUnusableCommit(g.Config, g.Groups[g.group].Group, options))
	g.requireOfflineDelivery(g.group, g.members[0], added)
}

func TestMemberWhoseLeafCannotBeReplacedReadsFromEscrow(t *testing.T) {
	for name, editClaim := range map[string]func(*korvelv1.Response){
		"invalid KeyPackage": func(response *korvelv1.Response) {
			data := response.GetKeyPackage().KeyPackage
			data[len(data)-1] ^= 1
		},
		"no KeyPackage": func(response *korvelv1.Response) {
			response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "injected")}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			p := h.startProxy()
			g := createAttackedGroup(h, 3, p.configureDevice)
			g.disconnectOthers()
			p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
				for _, response := range frame.Responses {
					if bytes.Contains(response.GetKeyPackage().GetKeyPackage(), []byte(g.members[2].User())) {
						editClaim(response)
					}
				}
			})
			g.submitMalformedCommit()
			g.receiveEvent(g.members[0], engine.EventMalformedCommit)
			g.requireOfflineDelivery(g.group, g.members[0], g.members[1:]...)
		})
	}
}

func TestRepairNeedsNoEarlierTree(t *testing.T) {
	h := newHarness(t)
	p := h.startProxy()
	g := createAttackedGroup(h, 2, p.configureDevice)
	g.disconnectOthers()
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		for _, response := range frame.Responses {
			info, err := mls.ParseGroupInfo(response.GetTree().GetGroupInfo())
			if err == nil && info.Context.Epoch <= g.Groups[g.group].Group.Epoch() {
				response.Body = &korvelv1.Response_Error{Error: korvelv1.Errorf(korvelv1.Error_EXPIRED, "injected")}
			}
		}
	})
	g.submitMalformedCommit()
	g.receiveEvent(g.members[0], engine.EventMalformedCommit)
	g.requireOfflineDelivery(g.group, g.members[0], g.members[1])
}

func TestConfirmedRejoinReplacesNoLeaf(t *testing.T) {
	h := newHarness(t)
	colleague, laptop := h.enrolUser(), h.enrolUser()
	group := h.createGroup(colleague, laptop)
	recovered := h.startDevice(engine.Recover, laptop.User())
	h.requireNoError(recovered.SyncGroup(h.ctx, group))
	confirmation, err := colleague.UpdateLeaf(h.ctx, group)
	h.requireNoError(err)
	colleague.Disconnect()
	if position, err := recovered.Send(h.ctx, group, nil); err != nil || position.Sequence != confirmation.Sequence+1 {
		t.Fatalf("the message has sequence %d and error %v, expected %d", position.Sequence, err, confirmation.Sequence+1)
	}
}

func TestConnectedMemberIsInvitedToConfirmARejoin(t *testing.T) {
	h := newHarness(t)
	p, laptop := h.startProxy(), h.enrolUser()
	colleague := h.enrolUser(func(config *engine.Config) { config.SelfUpdateInterval = -1 })
	group := h.createGroup(colleague, laptop)
	h.requireDelivery(group, laptop, colleague)
	recovered := h.startDevice(engine.Recover, laptop.User(), p.configureDevice, disableReplacement)
	h.requireNoError(recovered.SyncGroup(h.ctx, group))
	joined, err := recovered.GetGroup(group)
	h.requireNoError(err)
	p.setFrameEditor(func(frame *korvelv1.ServerFrame) {
		// Holding the reply makes the result independent of the time that the colleague needs.
		if slices.ContainsFunc(frame.Responses, func(r *korvelv1.Response) bool { return r.GetRepairLease().GetIsConfirmationInvited() }) {
			h.waitUntil("the colleague has committed", func() bool {
				state, err := colleague.GetGroup(group)
				return err != nil || state.Epoch > joined.Epoch
			})
		}
	})
	if position, err := recovered.Send(h.ctx, group, nil); err != nil || position.Sequence != joined.Sequence+2 {
		t.Fatalf("the message has sequence %d and error %v, expected %d", position.Sequence, err, joined.Sequence+2)
	}
	for event := (engine.Event{}); event.Kind != engine.EventMessage; {
		if event, err = colleague.Receive(h.ctx); err != nil || event.Kind == engine.EventJoined {
			t.Fatalf("got event %+v with error %v, expected no replacement of the leaf", event, err)
		}
	}
}

func TestConfirmationIsRepeatedAfterAConflict(t *testing.T) {
	h := newHarness(t)
	senderProxy, colleagueProxy, laptop, rival := h.startProxy(), h.startProxy(), h.enrolUser(), h.enrolUser()
	colleague := h.enrolUser(colleagueProxy.configureDevice, func(config *engine.Config) { config.SelfUpdateInterval = -1 })
	group := h.createGroup(colleague, laptop, rival)
	h.requireDelivery(group, laptop, colleague)
	rival.Disconnect()
	recovered := h.startDevice(engine.Recover, laptop.User(), senderProxy.configureDevice, disableReplacement)
	h.requireNoError(recovered.SyncGroup(h.ctx, group))
	joined, err := recovered.GetGroup(group)
	h.requireNoError(err)
	endEpoch := sync.OnceFunc(func() {
		rival.Connect()
		if err := rival.ResyncGroup(h.ctx, group); err != nil {
			t.Error(err)
		}
	})
	colleagueProxy.observeRequest.Store(new(func(request *korvelv1.Request) {
		if request.GetCommit().GetInvited() {
			t.Error("the confirmation has invited set, so it yields to every other commit")
		} else if request.GetCommit() != nil {
			endEpoch()
		}
	}))
	senderProxy.setExchangeEditor(func(_ *korvelv1.Request, response *korvelv1.Response) {
		// Holding the reply prevents a second invitation.
		for response.GetRepairLease().GetIsConfirmationInvited() && !t.Failed() && backoff.Sleep(h.ctx, 5*time.Millisecond) == nil {
			if state, err := colleague.GetGroup(group); err != nil || state.Epoch >= joined.Epoch+2 {
				return
			}
		}
	})
	if position, err := recovered.Send(h.ctx, group, nil); err != nil || position.Sequence != joined.Sequence+3 {
		t.Fatalf("the message has sequence %d and error %v, expected %d", position.Sequence, err, joined.Sequence+3)
	}
}
