package groupservice

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (r deposableReplica) Propose(ctx context.Context, command []byte) (any, error) {
	if hook := r.onCommandProposal.Swap(nil); hook != nil {
		(*hook)()
	}
	return r.Replica.Propose(ctx, command)
}

func TestSealStopsACarriedEditOfTheRevokedDevice(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		edit := f.buildEdit(f.members[1], f.members[2])
		f.offerEdits(edit)
		f.onCommandProposal.Store(new(func() { f.sealMember(edit.author, 1) }))
		f.requireConflict(f.members[0], f.buildCarrier(edit))
		f.requireMembership(edit.removed, korvelv1.Membership_MEMBER, 0)
	})
}

func TestUndoStopsACarriedEditOfTheAddedUser(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		time.Sleep(time.Second)
		start, added := time.Now(), f.authority.NewMember("added")
		f.addMembers(f.members[0], added)
		f.syncMembers(f.members...)
		edit := f.buildEdit(added, f.members[1])
		f.offerEdits(edit)
		f.requireUndo(f.buildChangeQuery(start), 1, added.User)
		f.requireConflict(f.members[0], f.buildCarrier(edit))
		f.requireMembership(edit.removed, korvelv1.Membership_MEMBER, 0)
		f.requireError(edit.joiner, &korvelv1.GetJoinRequest{}, korvelv1.Error_NOT_MEMBER)
	})
}

func TestSealStopsACommitOfTheRevokedDeviceOnly(t *testing.T) {
	for survivingKey, expected := range map[string]korvelv1.Error_Code{"user0": 0, "sibling": korvelv1.Error_UNAVAILABLE} {
		runWithGroup(t, 2, func(f *fixture) {
			owner, joiner := f.members[0], f.authority.NewMember("joiner")
			f.accounts.onPrepare = func(*servicepb.JoinAttempt) { f.sealMember(owner, 1, []byte(survivingKey)) }
			f.requireError(owner, owner.BuildCommit(nil, joiner.BuildAdd()), expected)
			if expected != 0 {
				f.requireError(joiner, &korvelv1.GetJoinRequest{}, korvelv1.Error_NOT_MEMBER)
			}
		})
	}
}

func TestSealOrRefreshStopsTheRemovalsOfARevokedDevice(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		runWithGroup(t, 2, func(f *fixture) {
			owner, evicted := f.evictSecondMember(generateDeviceKey())
			revoked := f.authority.NewMember(owner.User)
			if isSealed {
				f.sealMember(owner, 1, []byte("sibling"))
			} else {
				f.refreshMember(owner, 1)
			}
			f.requireError(revoked, &korvelv1.CancelRejoinRequest{User: evicted.User}, korvelv1.Error_UNAVAILABLE)
			attestation := f.buildAttestation(owner, owner.Group.Epoch())
			f.requireError(revoked, attestation, korvelv1.Error_UNAVAILABLE)
			f.requireError(revoked, &korvelv1.LeaveRequest{}, korvelv1.Error_UNAVAILABLE)
			f.requireMembership(evicted, korvelv1.Membership_EVICTED, 0)
			f.requireMembership(owner, korvelv1.Membership_MEMBER, owner.RevocationCount)
		})
	}
}

func TestEvictionBeforeTheSealDepositsForTheSurvivingDevices(t *testing.T) {
	for _, hasEarlierSeal := range []bool{false, true} {
		runWithGroup(t, 2, func(f *fixture) {
			sender, leaver, phone, tablet := f.members[0], f.members[1], generateDeviceKey(), generateDeviceKey()
			if hasEarlierSeal {
				f.sealMember(leaver, 0, phone, tablet)
			}
			f.requireSuccess(leaver, &korvelv1.LeaveRequest{})
			f.accounts.devices = []*korvelv1.Device{
				{Key: []byte(leaver.User), State: korvelv1.Device_REVOKED, RevocationCount: 1},
				{Key: tablet, State: korvelv1.Device_REVOKED, RevocationCount: 2},
				{Key: phone, State: korvelv1.Device_ACTIVE},
			}
			f.commitServiceProposals(sender)
			keys := f.submitRequest(sender, sender.BuildMessage("text")).GetError().GetEscrowRecipients().GetKeys()
			isRecipient := func(key []byte) bool {
				return slices.ContainsFunc(keys, func(listed []byte) bool { return bytes.Equal(listed, escrow.ListRecipients(nil, "", [][]byte{key})[0]) })
			}
			if !isRecipient(phone) || isRecipient(tablet) {
				f.Errorf("the surviving device is a recipient: %t, a revoked one: %t", isRecipient(phone), isRecipient(tablet))
			}
		})
	}
}

func TestRevokedCommitWithoutAPathRequiresTheRepairOfEarlierMembers(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		earlier, owner, joiner := f.members[0], f.members[1], f.authority.NewMember("joiner")
		options := mls.CommitOptions{Proposals: []*mls.Proposal{joiner.BuildAdd()}, OmitPath: true}
		result := grouptest.Must(owner.Group.Commit(options))
		f.requireSuccess(owner, &korvelv1.CommitRequest{
			Commit: result.Message.Marshal(), GroupInfo: result.GroupInfo.Marshal(),
			Welcome: (&mls.Message{Welcome: result.Welcome}).Marshal(),
		})
		f.sealMember(owner, 1)
		users := f.requireSuccess(joiner, &korvelv1.LeaseRepairRequest{AfterRevokedCommit: true}).GetRepairLease().UnjoinedUsers
		if !slices.Contains(users, earlier.User) {
			f.Fatalf("the users to repair are %q, expected %q among them", users, earlier.User)
		}
	})
}
