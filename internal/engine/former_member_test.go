package engine_test

import (
	"slices"
	"testing"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/protocol/pendingchange"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
	"korvel.example/korvel/virtualclient"
)

func TestAdditionBeforeTheFirstMessageOfAnEvictionIsReported(t *testing.T) {
	h := newHarness(t)
	withoutMaintenance := func(config *engine.Config) { config.Hooks.DisableRefresh = true }
	laptop, colleague, joiner := h.enrolUser(), h.enrolUser(withoutMaintenance), h.enrolUser()
	phone := h.linkDevice(laptop)
	group := h.createGroup(colleague, phone)
	h.receiveEvent(phone, engine.EventJoined)
	phone.Disconnect()
	h.requireNoError(laptop.LeaveGroup(h.ctx, group))
	h.requireSuccess(laptop.Revoke(h.ctx, laptop.ID())) // The leave becomes an eviction.
	h.requireNoError(colleague.SyncGroup(h.ctx, group))
	h.requireSuccess(colleague.UpdateLeaf(h.ctx, group))
	h.requireSuccess(colleague.AddMembers(h.ctx, group, joiner.User()))
	phone.Connect()
	for {
		event, err := phone.Receive(h.ctx)
		h.requireNoError(err)
		if slices.Contains(event.Changes, engine.MemberChange{User: joiner.User(), Kind: engine.MemberAdded}) {
			return
		} else if event.Kind == engine.EventJoined {
			t.Fatal("the device has rejoined without reporting the addition")
		}
	}
}

func TestRemovedEventNamesTheAuthorOfACarriedRemoval(t *testing.T) {
	h := newHarness(t)
	p, author, committer := h.startProxy(), h.enrolUser(), h.enrolUser()
	removed := h.enrolUser(p.configureDevice)
	group := h.createGroup(committer, author, removed)
	carrier := h.copyDevice(committer, group)
	state := carrier.Groups[group].Group
	edit := &korvelv1.MembershipEdit{
		Nonce: make([]byte, pendingchange.NonceBytes), GroupId: group[:], BaseEpoch: state.Epoch(), RemovedUsers: []string{removed.User()},
	}
	content := &korvelv1.ChangeContent{Author: author.User(), Kind: &korvelv1.ChangeContent_Edit{Edit: edit}}
	change, err := pendingchange.Sign(h.copyDevice(author, group).Groups[group].Group, content)
	h.requireNoError(err)
	index, _, err := state.Tree().FindLeaf([]byte(removed.User()))
	h.requireNoError(err)
	generation := virtualclient.Generation{EpochID: carrier.Keyring.Current().ID(), Number: 1000}
	result, err := carrier.Keyring.Commit(generation, state, mls.CommitOptions{
		Proposals: []*mls.Proposal{mls.NewRemoveProposal(index)}, AuthenticatedData: pendingchange.EncodeCarried([]*korvelv1.PendingChange{change}),
	})
	h.requireNoError(err)
	// The service accepts only edits that it has offered, so the proxy substitutes the commit.
	p.setRecordEditor(func(record *korvelv1.Record) { record.Body = result.Message.Marshal() })
	h.requireSuccess(committer.RemoveMembers(h.ctx, group, removed.User()))
	if event := h.receiveEvent(removed, engine.EventRemoved); event.Sender != author.User() {
		t.Fatalf("Sender is %q, expected the author %q", event.Sender, author.User())
	}
}
