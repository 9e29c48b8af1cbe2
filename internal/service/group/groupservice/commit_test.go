package groupservice

import (
	"bytes"
	"reflect"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestCreation(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		creator, other := f.authority.NewMember("creator"), f.members[0]
		f.requireError(creator, creator.BuildCreation(f.id), korvelv1.Error_ALREADY_EXISTS)
		f.requireError(creator, creator.BuildCreation(group.ID{3}), korvelv1.Error_INVALID_ARGUMENT)
		f.id = group.ID{2}
		f.requireError(creator, grouptest.NewAuthority().NewMember("creator").BuildCreation(f.id), korvelv1.Error_INVALID_ARGUMENT)
		request := creator.BuildCreation(f.id)
		f.requireError(other, request, korvelv1.Error_PERMISSION_DENIED)
		f.requireSequence(f.submitRequest(creator, request), 1)
		f.commitProposals(creator)
		f.requireSequence(f.submitRequest(creator, request), 1)
		f.requireNoIntents()
		f.accounts.revocationCounts[creator.User] = 1
		f.requireSequence(f.submitRequest(creator, request), 1)
	})
}

func TestOneCommitWinsAnEpochAndRetriesAgree(t *testing.T) {
	runWithGroup(t, 8, func(f *fixture) {
		requests, sequences := make([]*korvelv1.CommitRequest, 8), make([][2]uint64, 8)
		var senders sync.WaitGroup
		for index, member := range f.members {
			requests[index] = member.BuildCommit(nil, f.authority.NewMember("guest of "+member.User).BuildAdd())
			for copyIndex := range 2 {
				senders.Go(func() {
					sequences[index][copyIndex] = f.submitRequest(member, requests[index]).GetCommit().GetSequence()
				})
			}
		}
		senders.Wait()
		f.cluster.ChangeLeader(groupShard)
		var total uint64
		for index, member := range f.members {
			retried := f.submitRequest(member, requests[index]).GetCommit().GetSequence()
			if total += retried; sequences[index] != [2]uint64{retried, retried} {
				f.Errorf("copies of commit %d got sequences %v, its retry got %d", index, sequences[index], retried)
			}
		}
		if total != 3 {
			f.Errorf("sequences %v, expected one winner with sequence 3", sequences)
		}
		f.requireNoIntents()
	})
}

func TestInvalidCommitsAreRefused(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, other, outsider := f.members[0], f.members[1], f.authority.NewMember("outsider")
		f.requireError(other, sender.BuildCommit(nil), korvelv1.Error_PERMISSION_DENIED)
		f.requireError(outsider, outsider.BuildExternalCommit(f.getGroupInfo(sender)), korvelv1.Error_NOT_MEMBER)
		f.requireError(sender, outsider.BuildExternalCommit(f.getGroupInfo(sender)), korvelv1.Error_PERMISSION_DENIED)
		withoutWelcome, withWrongInfo := sender.BuildCommit(nil, outsider.BuildAdd()), sender.BuildCommit(nil)
		withExtraWelcome := sender.BuildCommit(nil)
		withExtraWelcome.Welcome, withoutWelcome.Welcome = withoutWelcome.Welcome, nil
		withWrongInfo.CompactGroupInfo = withoutWelcome.CompactGroupInfo
		for _, request := range []*korvelv1.CommitRequest{
			{}, withoutWelcome, withExtraWelcome, withWrongInfo,
			sender.BuildCommit(nil, f.authority.NewMember(other.User).BuildAdd()),
			sender.BuildCommit(nil, grouptest.NewAuthority().NewMember("uncertified").BuildAdd()),
			sender.BuildCommit(nil, &mls.Proposal{Type: mls.ProposalGroupContextExtensions}),
			f.authority.NewMember(sender.User).BuildExternalCommit(f.getGroupInfo(sender)),
		} {
			f.requireError(sender, request, korvelv1.Error_INVALID_ARGUMENT)
		}
		takeover := f.authority.NewMember(sender.User).BuildExternalCommit(f.getGroupInfo(sender), other.BuildRemove())
		if f.submitRequest(sender, takeover).GetError() == nil {
			f.Fatal("an external commit replaced the leaf of another user")
		}
		sender.IssueCredential(2)
		f.requireSequence(f.submitRequest(sender, sender.BuildCommit(nil)), 3)
		f.syncMembers(sender)
		sender.IssueCredential(1)
		f.requireError(sender, sender.BuildCommit(nil), korvelv1.Error_STALE_CREDENTIAL) // I3
	})
}

func TestStaleKeyPackageIsRejectedAndOtherIntentsClose(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		adder, stale, current := f.members[0], f.authority.NewMember("stale"), f.authority.NewMember("current")
		f.accounts.revocationCounts[stale.User] = 1
		request := adder.BuildCommit(nil, stale.BuildAdd(), current.BuildAdd())
		f.requireError(adder, request, korvelv1.Error_KEY_PACKAGE_REJECTED)
		f.requireError(adder, request, korvelv1.Error_KEY_PACKAGE_REJECTED)
		f.requireError(current, &korvelv1.GetJoinRequest{}, korvelv1.Error_NOT_MEMBER)
		f.requireNoIntents()
	})
}

func TestResolvedAttemptIsNeverApplied(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		adder, joiner := f.members[0], f.authority.NewMember("joiner")
		resolveAttempt := func(attempt *servicepb.JoinAttempt) {
			request := &servicepb.ResolveJoinRequest{Attempts: []*servicepb.JoinAttempt{attempt}}
			if reply, err := servicepb.ResolveJoins.Call(f.Context(), f.cluster.Router(1), groupShard, request); err != nil || reply.Reports[0].Membership != nil {
				f.Errorf("ResolveJoins: %v, %v", reply, err)
			}
		}
		f.accounts.onPrepare = resolveAttempt
		request := adder.BuildCommit(nil, joiner.BuildAdd())
		f.requireConflict(adder, request)
		f.cluster.ChangeLeader(groupShard)
		f.requireConflict(adder, request)
		f.addMembers(adder, joiner)
		f.requireNoIntents()
		f.accounts.onPrepare, f.id = resolveAttempt, group.ID{2}
		f.requireError(joiner, joiner.BuildCreation(f.id), korvelv1.Error_STALE_CREDENTIAL)
	})
}

func TestRetryIsNotRefusedWhileTheOriginalCanBeApplied(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		adder, joiner := f.members[0], f.authority.NewMember("joiner")
		request := adder.BuildCommit(nil, joiner.BuildAdd())
		f.accounts.onPrepare = func(*servicepb.JoinAttempt) {
			f.accounts.revocationCounts[joiner.User] = 1
			if retried := f.submitRequest(adder, request); retried.GetError().GetCode() != korvelv1.Error_KEY_PACKAGE_REJECTED {
				f.Errorf("retry: %v", retried)
			}
		}
		f.requireConflict(adder, request)
	})
}

func TestOutboxSurvivesAnUnavailableAccountShardAndALeaderChange(t *testing.T) {
	runWithGroup(t, 6, func(f *fixture) {
		f.requireNoIntents()
		unavailable := servicepb.LocateAccount(testLayout, f.members[0].User)
		f.cluster.SetAvailable(unavailable, false)
		for _, member := range f.members {
			member.IssueCredential(1)
			f.commitProposals(member)
			if servicepb.LocateAccount(testLayout, member.User) != unavailable {
				f.requireMembership(member, korvelv1.Membership_MEMBER, 1)
			}
		}
		f.requireMembership(f.members[0], korvelv1.Membership_MEMBER, 0)
		f.cluster.ChangeLeader(groupShard)
		f.cluster.SetAvailable(unavailable, true)
		f.requireMembership(f.members[0], korvelv1.Membership_MEMBER, 1)
	})
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		f.isDeposed.Store(true)
		member, unknown := f.members[0], f.authority.NewMember("added by the next leader")
		for _, request := range []proto.Message{
			&korvelv1.FetchRequest{}, &korvelv1.GetJoinRequest{}, &korvelv1.GetTreeRequest{}, &korvelv1.GetGroupInfoRequest{}, &korvelv1.LeaveRequest{},
		} {
			f.requireError(member, request, korvelv1.Error_UNAVAILABLE)
		}
		f.requireError(unknown, member.BuildCommit(nil), korvelv1.Error_UNAVAILABLE)
	})
}

func TestReadsAreLimitedToMemberships(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, guest := f.members[0], f.members[1]
		f.commitProposals(owner, guest.BuildRemove())
		f.requireSuccess(owner, owner.BuildMessage("private"))
		if fetched := f.fetchRecords(guest, 0); len(fetched.Records) != 2 || fetched.FirstSequence != 2 || fetched.HeadSequence != 3 {
			f.Fatalf("a removed member fetched %v", fetched)
		}
		for _, request := range []proto.Message{&korvelv1.GetTreeRequest{Epoch: 0}, &korvelv1.GetTreeRequest{Epoch: 2}, &korvelv1.GetGroupInfoRequest{}} {
			f.requireError(guest, request, korvelv1.Error_NOT_MEMBER)
		}
		for user, readable := range map[string]uint64{owner.User: servicepb.UnlimitedSequence, guest.User: 3, "outsider": 0} {
			expected := servicepb.GroupHead{HeadSequence: 4, FirstSequence: 2, ReadableSequence: readable}
			if head := f.getHead(user, 0); !reflect.DeepEqual(head, expected) {
				f.Fatalf("the head for %s is %+v, expected %+v", user, head, expected)
			}
		}
		f.addMembers(owner, guest)
		if records := f.fetchRecords(guest, 3).Records; len(records) != 1 || records[0].Sequence != 5 {
			f.Fatalf("a member that was added again fetched %v", records)
		}
		for cursor := range uint64(7) {
			request, cached := &korvelv1.FetchRequest{AfterSequence: cursor}, f.fetchRecords(guest, cursor)
			_ = f.cluster.Service(groupShard).(*service).readSnapshot(func(view *group.View) error {
				if stored, err := view.FetchRecords(f.id, guest.User, request, group.Position{}); !proto.Equal(cached, stored) {
					f.Errorf("after_sequence %d: the cache gives %v, the store gives %v and error %v", cursor, cached, stored, err)
				}
				return nil
			})
		}
	})
}

func TestPastTreesAndPrunedResync(t *testing.T) {
	runWithGroup(t, 20, func(f *fixture) {
		trees := map[uint64][]byte{}
		for _, member := range f.members {
			f.commitProposals(member)
			trees[member.Group.Epoch()] = grouptest.Must(member.Group.Tree().Marshal())
		}
		member, witness := f.members[0], f.members[1]
		for epoch, expected := range trees {
			if !bytes.Equal(f.requireSuccess(member, &korvelv1.GetTreeRequest{Epoch: epoch}).GetTree().Tree, expected) {
				f.Fatalf("the tree of epoch %d differs", epoch)
			}
		}
		member.IssueCredential(1)
		state := f.requireSuccess(member, &korvelv1.GetGroupInfoRequest{Pruned: true, Reserve: true}).GetGroupInfo()
		f.syncMembers(witness)
		blocked := f.startRequest(witness, witness.BuildCommit(nil))
		if state.ReservedMs == 0 || len(blocked) > 0 {
			f.Fatal("the resync did not reserve the epoch")
		}
		resync := member.BuildExternalCommit(state, member.BuildRemove())
		f.requireSuccess(member, resync)
		if response := <-blocked; response.GetCommit().GetConflict() == nil {
			f.Fatalf("the blocked commit got %v, expected a conflict", response)
		}
		f.syncMembers(member, witness)
		join := f.requireSuccess(member, &korvelv1.GetJoinRequest{}).GetJoin()
		if !bytes.Equal(member.Group.EpochAuthenticator(), witness.Group.EpochAuthenticator()) ||
			!bytes.Equal(join.Message, resync.Commit) || !bytes.Equal(join.Tree, trees[21]) {
			f.Fatal("the witness or a sibling cannot follow the resync")
		}
		f.requireMembership(member, korvelv1.Membership_MEMBER, 1)
	})
}

func TestPaddedRecordIsNotReplayed(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		padder, loser := f.members[0], f.members[1]
		f.requireSuccess(padder, padder.BuildMessage(string(make([]byte, 100_000))))
		f.commitProposals(padder)
		if conflict := f.requireConflict(loser, loser.BuildCommit(nil)); len(conflict.Records) != 0 || conflict.HeadSequence != 4 {
			f.Fatalf("the conflict has %d records and head %d, expected 0 and 4", len(conflict.Records), conflict.HeadSequence)
		}
		if fetched := f.requireSuccess(loser, &korvelv1.FetchRequest{AfterSequence: 2, MaxBytes: 1}).GetFetch(); len(fetched.Records) != 1 {
			f.Fatalf("fetched %d records, expected 1", len(fetched.Records))
		}
		for maxBytes, expectedCount := range map[uint32]int{1: 0, uint32(f.fetchRecords(loser, 2).Records[0].SizeVT()) + 100: 0, 4 << 20: 2} {
			request := &korvelv1.FetchRequest{AfterSequence: 2, MaxBytes: maxBytes, OnlyIfComplete: true}
			if count := len(f.requireSuccess(loser, request).GetFetch().Records); count != expectedCount {
				f.Fatalf("only_if_complete with max_bytes %d returned %d records, expected %d", maxBytes, count, expectedCount)
			}
		}
		padded := grouptest.Must(padder.Group.Commit(mls.CommitOptions{AuthenticatedData: make([]byte, 2000)}))
		f.requireError(padder, &korvelv1.CommitRequest{Commit: padded.Message.Marshal()}, korvelv1.Error_TOO_LARGE)
	})
}

func TestRetentionBoundsStorage(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		active, absent := f.members[0], f.members[1]
		for range 30 {
			f.commitProposals(active)
			f.requireSuccess(active, active.BuildMessage(string(make([]byte, 100_000))))
		}
		time.Sleep(testRetention)
		if first := f.fetchRecords(active, 0).FirstSequence; first != 1 {
			f.Fatalf("records before %d expired early", first)
		}
		f.syncMembers(active)
		f.requireSequence(f.submitRequest(active, active.BuildMessage("recent")), 63)
		time.Sleep(testRetention / 10)
		if fetched := f.fetchRecords(absent, 2); fetched.FirstSequence != 63 || len(fetched.Records) != 1 {
			f.Fatalf("first sequence is %d with %d records, expected 63 with 1", fetched.FirstSequence, len(fetched.Records))
		}
		f.requireError(absent, &korvelv1.GetJoinRequest{}, korvelv1.Error_EXPIRED)
		f.requireError(absent, absent.BuildMessage("old"), korvelv1.Error_EXPIRED)
		time.Sleep(testRetention)
		if rowCount := len(f.listRows()); rowCount > 8 {
			f.Fatalf("%d rows remain, expected the counters, the group, 2 members and at most 2 epochs with trees", rowCount)
		}
		f.cluster.ChangeLeader(groupShard)
		f.requireSequence(f.submitRequest(absent, absent.BuildExternalCommit(f.getGroupInfo(absent), absent.BuildRemove())), 64)
	})
}
