package groupservice

import (
	"strings"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard/shardtest"
	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/protocol/escrow/escrowpb"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var restoreSequence = korvelv1.ComputeIncarnationStart(1)

// restoreGroup appends a RESTORE record, after the lost removals of removed.
func (f *fixture) restoreGroup(removed ...*grouptest.Member) {
	removals := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_APPLY_REMOVALS, Incarnation: 1}
	for _, member := range removed {
		membership := &korvelv1.Membership{GroupId: f.id[:], State: korvelv1.Membership_REMOVED, Sequence: 100}
		removals.Reports = append(removals.Reports, &servicepb.MembershipReport{User: member.User, Membership: membership})
	}
	mark := &servicepb.RestoreStep{Kind: servicepb.RestoreStep_RESTORE_GROUPS, Incarnation: 1}
	for _, step := range []*servicepb.RestoreStep{removals, removals, mark, mark} {
		if _, err := servicepb.Restore.Call(f.Context(), f.cluster.Router(shardtest.DataNode), groupShard, step); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *fixture) resyncMember(member *grouptest.Member) {
	f.requireSuccess(member, member.BuildExternalCommit(f.getGroupInfo(member), member.BuildRemove()))
	f.syncMembers(member)
}

func TestRestoredGroupAcceptsNoMessageUntilRemovedLeavesAreGone(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		sender, removed := f.members[0], f.members[1]
		kept, inFlight := sender.BuildMessage("kept"), sender.BuildMessage("in flight")
		f.requireSequence(f.submitRequest(sender, kept), 3)
		f.restoreGroup(removed)
		f.requireSequence(f.submitRequest(sender, kept), 3)
		f.requireError(sender, inFlight, korvelv1.Error_WRONG_EPOCH)
		finish := &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence}
		f.requireError(removed, finish, korvelv1.Error_NOT_MEMBER)
		f.requireError(removed, &korvelv1.GetGroupInfoRequest{}, korvelv1.Error_NOT_MEMBER)

		f.syncMembers(sender, sender)
		f.resyncMember(sender)
		f.requireError(sender, sender.BuildMessage("early"), korvelv1.Error_REBUILD_REQUIRED)
		f.requireError(sender, finish, korvelv1.Error_REBUILD_REQUIRED)
		f.requireError(sender, sender.BuildCommit(nil, removed.BuildRemove(), removed.BuildAdd()), korvelv1.Error_REBUILD_REQUIRED)
		f.commitProposals(sender, removed.BuildRemove())
		f.requireError(sender, sender.BuildCommit(nil, removed.BuildAdd()), korvelv1.Error_REBUILD_REQUIRED)
		f.requireNoIntents()
		refused := sender.BuildMessage("refused")
		f.requireError(sender, refused, korvelv1.Error_REBUILD_REQUIRED)
		f.requireSuccess(sender, finish)
		f.requireError(sender, refused, korvelv1.Error_GROUP_SEALED) // A delayed copy.
		f.commitProposals(sender)
		f.requireError(sender, refused, korvelv1.Error_WRONG_EPOCH)
		f.requireSequence(f.submitRequest(sender, sender.BuildMessage("later")), restoreSequence+4)

		// A cursor from before the restore means that the epoch is a lost one with the same number.
		stale := sender.BuildMessage("of a lost epoch")
		stale.AfterSequence = 5
		f.requireError(sender, stale, korvelv1.Error_WRONG_EPOCH)
	})
}

func TestRebuildEndsOnlyWhenEachMemberHasJoinedOrIsEvicted(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		rebuilder, replaced, skipped := f.members[0], f.members[1], f.members[2]
		activeKey, revokedKey := generateDeviceKey(), generateDeviceKey()
		f.accounts.devices = []*korvelv1.Device{
			{Key: activeKey, State: korvelv1.Device_ACTIVE}, {Key: revokedKey, State: korvelv1.Device_REVOKED},
		}
		f.restoreGroup()
		finish := &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence}
		f.requireError(rebuilder, finish, korvelv1.Error_REBUILD_REQUIRED)
		f.syncMembers(rebuilder, rebuilder)
		f.requireProposalCount(rebuilder, 0)

		f.resyncMember(rebuilder)
		f.commitProposals(rebuilder, replaced.BuildRemove(), replaced.BuildAdd())
		for range 2 {
			f.requireError(rebuilder, finish, korvelv1.Error_REBUILD_REQUIRED)
			f.requireProposalCount(rebuilder, 1)
		}
		f.requireError(rebuilder, rebuilder.BuildMessage("early"), korvelv1.Error_REBUILD_REQUIRED)
		f.commitServiceProposals(rebuilder)
		f.requireMembership(skipped, korvelv1.Membership_EVICTED, 0)
		f.requireSuccess(rebuilder, finish)
		f.commitProposals(rebuilder)

		epoch := f.sendWithDeposit(rebuilder).Epoch
		f.rejoinGroup(skipped, 0)
		f.requireRelease(skipped, activeKey, epoch, korvelv1.Error_UNSPECIFIED)
		f.requireRelease(skipped, revokedKey, epoch, korvelv1.Error_NOT_FOUND)
	})
}

func TestRestoredLogMovesToSegmentsAndExpires(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		member := f.members[0]
		f.restoreGroup()
		for _, delay := range []time.Duration{0, testRetention / 2} {
			time.Sleep(delay)
			before, after := f.fetchRecords(member, 0).Records, f.fetchRecords(member, 9).Records
			if len(before) != 2 || len(after) != 1 || after[0].Sequence != restoreSequence {
				f.Fatalf("after %v, fetched %d records and then %v, expected 2 and the RESTORE record",
					delay, len(before), after)
			}
		}
		time.Sleep(testRetention)
		if fetched := f.fetchRecords(member, 0); len(fetched.Records) > 0 || fetched.HeadSequence != restoreSequence {
			f.Fatalf("fetched %v, expected no record and head %d", fetched, restoreSequence)
		}
	})
}

// The evicted users have recovered since the backup. Their names are so long that one commit takes two.
func TestRebuildEndsOnlyAfterTheKeyUpdatesOfRecoveredUsers(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		rebuilder := f.members[0]
		f.accounts.verdict, f.clientVersion = servicepb.ExpediteResponse_EVICT, korvelv1.ClientVersion4
		var evicted []*grouptest.Member
		for _, letter := range "abcd" {
			member := f.authority.NewMember(strings.Repeat(string(letter), korvelv1.MaxNameBytes))
			f.addMembers(rebuilder, member)
			f.sealMember(member, 1)
			f.awaitEviction(rebuilder)
			f.commitServiceProposals(rebuilder)
			evicted = append(evicted, member)
		}
		recoverUser := func(member *grouptest.Member, revocationCount uint64) (escrowKey []byte) {
			seal := &servicepb.SealRequest{
				User: member.User, RevocationCount: revocationCount, GroupIds: [][]byte{f.id[:]},
				DeviceKeys: [][]byte{generateDeviceKey()}, EscrowKey: generateDeviceKey(),
			}
			grouptest.Must(servicepb.Seal.Call(f.Context(), f.cluster.Router(2), groupShard, seal))
			return seal.EscrowKey
		}
		f.restoreGroup()
		for _, member := range evicted {
			recoverUser(member, 1)
		}
		f.syncMembers(rebuilder, rebuilder)
		f.resyncMember(rebuilder)
		finish := &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence}
		getKeyUpdate := func() []byte { return f.requireSuccess(rebuilder, finish).GetRepairLease().GetKeyUpdate() }

		outdated := getKeyUpdate()
		escrowKey := recoverUser(evicted[0], 2)
		f.requireError(rebuilder, rebuilder.BuildCarryingCommit(outdated), korvelv1.Error_REBUILD_REQUIRED)
		for range 2 {
			update := getKeyUpdate()
			if keys := escrow.VerifyKeyUpdate(update, rebuilder.Group.Context()); len(keys) != 2 {
				f.Fatalf("the key update has %d keys, expected 2", len(keys))
			}
			f.requireError(rebuilder, rebuilder.BuildMessage("early"), korvelv1.Error_REBUILD_REQUIRED)
			f.requireSuccess(rebuilder, rebuilder.BuildCarryingCommit(update))
			f.syncMembers(rebuilder)
		}
		if update := getKeyUpdate(); update != nil {
			f.Fatalf("a third key update has %d bytes, expected none", len(update))
		}
		eviction := &escrowpb.Eviction{User: evicted[0].User, SigningKey: grouptest.Must(evicted[0].Group.OwnLeaf()).SignatureKey}
		f.requireError(rebuilder, f.buildAttestation(rebuilder, rebuilder.Group.Epoch(), eviction), korvelv1.Error_INVALID_ARGUMENT)
		eviction.FallbackKey = escrowKey
		f.requireSuccess(rebuilder, f.buildAttestation(rebuilder, rebuilder.Group.Epoch(), eviction))
	})
}

func TestPartialRebuildRefusesOnlyNewSDKsUntilNoKeyUpdateIsLeft(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		member, evicted := f.members[0], f.members[1]
		f.accounts.verdict, f.clientVersion = servicepb.ExpediteResponse_EVICT, korvelv1.ClientVersion3
		f.sealMember(evicted, 1)
		f.awaitEviction(member)
		f.commitServiceProposals(member)
		f.restoreGroup()
		grouptest.Must(servicepb.Seal.Call(f.Context(), f.cluster.Router(2), groupShard, &servicepb.SealRequest{
			User: evicted.User, RevocationCount: 1, GroupIds: [][]byte{f.id[:]},
			DeviceKeys: [][]byte{generateDeviceKey()}, EscrowKey: generateDeviceKey(),
		}))
		f.syncMembers(member, member)
		f.resyncMember(member)
		finish := &korvelv1.LeaseRepairRequest{Release: true, RebuiltSequence: restoreSequence}
		requirePendingRestore := func(expected uint64) {
			f.Helper()
			lease := f.requireSuccess(member, &korvelv1.LeaseRepairRequest{OnlyForRebuild: true}).GetRepairLease()
			if lease.RestoreSequence != expected {
				f.Fatalf("client version %d gets restore_sequence %d, expected %d", f.clientVersion, lease.RestoreSequence, expected)
			}
		}
		f.requireSuccess(member, finish)
		f.commitProposals(member)
		f.requireSuccess(member, finish) // A delayed copy ends no epoch.
		requirePendingRestore(0)
		f.requireError(member, member.BuildMessage("needs only a deposit"), korvelv1.Error_ESCROW_REQUIRED)

		f.clientVersion = korvelv1.ClientVersion4
		f.requireError(member, member.BuildMessage("early"), korvelv1.Error_REBUILD_REQUIRED)
		requirePendingRestore(restoreSequence)
		f.requireSuccess(member, member.BuildCarryingCommit(f.requireSuccess(member, finish).GetRepairLease().GetKeyUpdate()))
		f.syncMembers(member)
		refused := member.BuildMessage("refused")
		f.requireError(member, refused, korvelv1.Error_REBUILD_REQUIRED)
		requirePendingRestore(0)
		f.requireError(member, refused, korvelv1.Error_GROUP_SEALED) // A delayed copy.
	})
}
