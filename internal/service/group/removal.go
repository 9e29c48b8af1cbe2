package group

import (
	"bytes"
	"slices"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// GetRemoval returns nil if the service is not proposing to remove user.
func (v *View) GetRemoval(id ID, user string) *grouppb.Removal {
	return getRow[grouppb.Removal](v, removalTable.buildNameKey(id, user))
}

// ListRemovals returns the removals that the service is proposing in the group whose row is given.
func (v *View) ListRemovals(id ID, row *grouppb.Group) (removals []*grouppb.Removal) {
	if row.GetHasRemovals() {
		v.scanPrefix(removalTable.buildPrefix(id), func(_, value []byte) {
			removals = append(removals, decodeRow[grouppb.Removal](v, value))
		})
	}
	for _, removal := range removals {
		if !mayRejoin(removal) { // The member's row decides, since release 0.2.0 did not mark the last member's leaf.
			member := v.GetMember(id, removal.User)
			removal.IsExpelled, removal.IsReinstated = member.GetState() != korvelv1.Membership_MEMBER, member.GetIsReinstated()
		}
		removal.EscrowKey = v.FindRebuildEscrowKey(row, removal.User)
	}
	return removals
}

// HasRemoval reports whether one of removals is that of user.
func HasRemoval(removals []*grouppb.Removal, user string) bool {
	return slices.ContainsFunc(removals, func(removal *grouppb.Removal) bool { return removal.User == user })
}

// FindRebuildEscrowKey returns Removal.EscrowKey for the group whose row is given.
func (v *View) FindRebuildEscrowKey(row *grouppb.Group, user string) []byte {
	if row.GetRebuild() == nil {
		return nil
	}
	return v.GetMinimum(user).GetEscrowKey()
}

// BuildRemoval returns the command that stores removal and proposes it in epoch.
func (a *Admitter) BuildRemoval(epoch *Epoch, removal *grouppb.Removal) (*grouppb.RequestRemoval, error) {
	removal.IsExpelled = isLastMemberLeaving(epoch.Public.Tree(), removal)
	command := &grouppb.RequestRemoval{Epoch: epoch.Public.Epoch(), Removal: removal, IsImmediate: removal.IsExpelled}
	return command, a.signRemoval(epoch.Public, removal)
}

func (a *Admitter) signRemoval(public *mls.PublicGroup, removal *grouppb.Removal) error {
	context := public.Context()
	index, leaf, err := public.Tree().FindLeaf([]byte(removal.User))
	if err != nil {
		return err
	}
	if leaf == nil {
		return NewNotMemberError(ID(context.GroupID), removal.User)
	}
	message, err := mls.NewExternalProposal(context.Suite, context.GroupID, context.Epoch, 0, a.senderKey.Seed(), mls.NewRemoveProposal(index),
		escrow.BuildProposalItems(removal.EscrowKey)...)
	if err == nil {
		removal.Proposal = message.Marshal()
	}
	return err
}

// mayRejoin is true for an eviction, and for a leave whose devices have all been revoked.
func mayRejoin(removal *grouppb.Removal) bool {
	return len(removal.LeavingDevices) == 0 && !removal.IsDeactivated && !removal.IsExpelled
}

// isLastMemberLeaving reports that no other member could commit removal. The user is then expelled: an evicted user
// may rejoin, and must not send to the remaining leaf, which no revocation covers any more (P8).
func isLastMemberLeaving(tree *mls.Tree, removal *grouppb.Removal) bool {
	return tree.MemberCount() == 1 && !mayRejoin(removal)
}

// DropRevokedLeavers cancels the requests to leave that came from revoked devices.
func DropRevokedLeavers(removal *grouppb.Removal, devices []*korvelv1.Device) {
	removal.LeavingDevices = slices.DeleteFunc(removal.LeavingDevices, func(key []byte) bool {
		return slices.ContainsFunc(devices, func(device *korvelv1.Device) bool {
			return device.State == korvelv1.Device_REVOKED && bytes.Equal(device.Key, key)
		})
	})
}

func (t *transaction) applyRequestRemoval(id ID, command *grouppb.RequestRemoval) error {
	group, removal := t.loadGroup(id), command.Removal
	member := t.GetMember(id, removal.User)
	if group == nil || group.Epoch != command.Epoch || member.GetState() != korvelv1.Membership_MEMBER {
		return ErrConflict
	}
	if t.GetRemoval(id, removal.User) == nil || command.IsImmediate {
		t.appendRemoveProposal(group, removal)
	}
	t.saveRemoval(group, removal)
	t.logRemoval(group, removal.User, !command.IsImmediate)
	if command.IsImmediate {
		t.removeWithoutCommit(group, removal.User, member)
	} else if removal.IsDeactivated {
		t.queueReports(t.expelIfAllDeactivated(group)...)
	}
	t.saveGroup(group)
	return nil
}

func (t *transaction) appendRemoveProposal(group *groupState, removal *grouppb.Removal) {
	t.appendHandshake(group, &korvelv1.Record{Kind: korvelv1.Record_PROPOSAL, Epoch: group.Epoch, Body: removal.Proposal}, nil)
}

func (t *transaction) saveRemoval(group *groupState, removal *grouppb.Removal) {
	t.saveRow(removalTable.buildNameKey(group.id, removal.User), removal)
	group.HasRemovals = true
	if removal.IsExpelled || len(removal.UnverifiableCredential) > 0 { // The user holds the keys of this epoch.
		group.FirstMessageEpoch = group.Epoch + 1
	}
}

// replaceRemovals repeats in a new epoch the proposals that its commit did not cover.
func (t *transaction) replaceRemovals(group *groupState, removals []*grouppb.Removal) {
	if group.HasRemovals {
		t.deleteRows(removalTable, group.id)
		group.HasRemovals = false
	}
	t.proposeRemovals(group, removals)
}

func (t *transaction) proposeRemovals(group *groupState, removals []*grouppb.Removal) {
	for _, removal := range removals {
		t.appendRemoveProposal(group, removal)
		t.saveRemoval(group, removal)
	}
}

func (t *transaction) applyCancelRejoin(id ID, user string) error {
	group, member := t.loadGroup(id), t.GetMember(id, user)
	switch {
	case group == nil || member == nil:
		return korvelv1.Errorf(korvelv1.Error_NOT_FOUND, "user %q has never been in group %x", user, id)
	case member.State == korvelv1.Membership_MEMBER:
		return korvelv1.Errorf(korvelv1.Error_WRONG_EPOCH, "user %q has a leaf in epoch %d", user, group.Epoch)
	case member.State == korvelv1.Membership_EVICTED:
		t.logRemoval(group, user, false)
		t.removeWithoutCommit(group, user, member)
		t.saveGroup(group)
	}
	return nil
}

func (t *transaction) removeWithoutCommit(group *groupState, user string, member *grouppb.Member) {
	t.queueReports(t.endMembership(group, user, member))
}

func (t *transaction) endMembership(group *groupState, user string, member *grouppb.Member) *servicepb.MembershipReport {
	change := &grouppb.MemberChange{User: user, State: korvelv1.Membership_REMOVED, RevocationCount: member.RevocationCount}
	return buildReport(group.id, user, t.changeMember(group, change))
}
