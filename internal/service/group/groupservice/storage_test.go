package groupservice

import (
	"bytes"
	"testing"
	"time"

	"korvel.example/korvel/internal/service/group"
	"korvel.example/korvel/internal/service/group/grouppb"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestAddedLeafIsStoredOnceAndServedInItsCommit(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		adder, first, second := f.members[0], f.authority.NewMember("first").BuildAdd(), f.authority.NewMember("second").BuildAdd()
		request := adder.BuildCommit(nil, first, f.members[1].BuildRemove(), second)
		f.requireSuccess(adder, request)
		if count := bytes.Count(bytes.Join(f.listRows(), nil), second.KeyPackage.Leaf.Marshal()); count != 1 {
			f.Errorf("the leaf is stored %d times, expected once", count)
		}
		if !bytes.Equal(f.fetchRecords(adder, 2).Records[0].Body, request.Commit) || !bytes.Equal(f.events[2].Records[0].Body, request.Commit) {
			f.Error("the fetched or the published commit differs from the submitted one")
		}
	})
}

func TestMemberThatOneCommitRemovesAndAddsKeepsItsHistory(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		member := f.members[1]
		f.commitProposals(f.members[0], member.BuildRemove(), member.BuildAdd())
		if fetched := f.fetchRecords(member, 0); fetched.FirstSequence != 2 || len(fetched.Records) != 2 {
			f.Fatalf("fetched %d records from sequence %d, expected 2 from 2", len(fetched.Records), fetched.FirstSequence)
		}
	})
}

func TestFenceOfAGroupThatIsNeverCreatedExpires(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		time.Sleep(2 * testRetention)
		creator, expectedCount := f.members[0], len(f.listRows())
		f.accounts.revocationCounts[creator.User], f.id = 1, group.ID{2}
		request := creator.BuildCreation(f.id)
		f.requireError(creator, request, korvelv1.Error_KEY_PACKAGE_REJECTED)
		f.accounts.revocationCounts[creator.User] = 0
		time.Sleep(testRetention)
		f.requireError(creator, request, korvelv1.Error_STALE_CREDENTIAL) // The refusal is still final.
		f.requireNoIntents()
		time.Sleep(testRetention / 10)
		if len(f.listRows()) != expectedCount {
			f.Fatalf("%d rows remain, expected %d", len(f.listRows()), expectedCount)
		}
	})
}

func TestOutboxDeliversABacklogAboveItsMemoryLimit(t *testing.T) {
	runWithGroup(t, 1, func(f *fixture) {
		time.Sleep(2 * acknowledgementInterval)
		user, expectedCount := f.members[0].User, len(f.listRows())
		destination, leader := servicepb.LocateAccount(testLayout, user), f.cluster.Service(groupShard).(*service)
		f.cluster.SetAvailable(destination, false)
		for index := range uint64(3 * maxReportsPerCall) {
			refuse := &grouppb.Refuse{Epoch: index + 1, JoiningUsers: []string{user}}
			f.accounts.mutex.Lock()
			f.accounts.intents[formatIntent(&servicepb.JoinAttempt{User: user, Epoch: refuse.Epoch})] = true
			f.accounts.mutex.Unlock()
			_, _ = leader.proposeCommand(f.Context(), &grouppb.Command{GroupId: f.id[:], Body: &grouppb.Command_Refuse{Refuse: refuse}})
		}
		time.Sleep(2 * acknowledgementInterval)
		f.cluster.SetAvailable(destination, true)
		time.Sleep(3 * acknowledgementInterval)
		f.requireNoIntents()
		if len(f.listRows()) != expectedCount {
			f.Fatalf("%d rows remain, expected %d", len(f.listRows()), expectedCount)
		}
	})
}
