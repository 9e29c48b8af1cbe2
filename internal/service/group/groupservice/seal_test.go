package groupservice

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/group/scheduler"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func (a *fakeAccounts) expediteRefreshes(
	_ context.Context, request *servicepb.ExpediteRequest,
) (*servicepb.ExpediteResponse, error) {
	a.pollCount.Add(1)
	return &servicepb.ExpediteResponse{Verdicts: slices.Repeat([]servicepb.ExpediteResponse_Verdict{a.verdict}, len(request.Users))}, nil
}

func (r deposableReplica) ProposeAsync(ctx context.Context, command []byte, callback func(any, error)) {
	if hook := r.onMessageProposal.Swap(nil); hook != nil {
		(*hook)()
	}
	r.Replica.ProposeAsync(ctx, command, callback)
}

func (f *fixture) sealMember(member *grouptest.Member, revocationCount uint64, deviceKeys ...[]byte) {
	request := &servicepb.SealRequest{
		User: member.User, RevocationCount: revocationCount, GroupIds: [][]byte{f.id[:]}, DeviceKeys: deviceKeys,
	}
	grouptest.Must(servicepb.Seal.Call(f.Context(), f.cluster.Router(2), groupShard, request))
}

func (f *fixture) refreshMember(member *grouptest.Member, revocationCount uint64) {
	f.Helper()
	member.IssueCredential(revocationCount)
	f.commitProposals(member)
}

// requireSendResult sends a message in the current epoch. An expected code of zero means success.
func (f *fixture) requireSendResult(sender *grouptest.Member, expected korvelv1.Error_Code) {
	f.Helper()
	f.syncMembers(sender)
	f.requireError(sender, sender.BuildMessage("text"), expected)
}

// startRequest returns once the request is answered or waits in the service.
func (f *fixture) startRequest(sender *grouptest.Member, body proto.Message) <-chan *korvelv1.Response {
	responses := make(chan *korvelv1.Response, 1)
	go func() { responses <- f.submitRequest(sender, body) }()
	synctest.Wait()
	return responses
}

func TestSealedGroupRefusesMessagesBeforeRaft(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner := f.members[0], f.members[1]
		accepted, refused := sender.BuildMessage("before"), sender.BuildMessage("after")
		sequence := f.requireSuccess(sender, accepted).GetSend().Sequence
		f.sealMember(owner, 1)
		f.onMessageProposal.Store(new(func() { f.Error("a message reached the Raft log") }))
		for range 2 {
			f.requireError(sender, refused, korvelv1.Error_GROUP_SEALED)
			f.requireSequence(f.submitRequest(sender, accepted), sequence) // Its first reply was lost.
			f.cluster.ChangeLeader(groupShard)
		}

		f.refreshMember(owner, 1)
		f.requireSequence(f.submitRequest(sender, accepted), sequence)
		refusal := f.submitRequest(sender, refused).GetError()
		if refusal.GetCode() != korvelv1.Error_WRONG_EPOCH {
			f.Fatalf("a copy of the refused message got %v, expected WRONG_EPOCH", refusal)
		}
		f.onMessageProposal.Store(nil)
		sender.ProcessRecords(refusal.Missed.Records)
		f.requireSuccess(sender, sender.BuildMessage("again"))
	})
}

func TestSealAnnouncesItsRefreshesOnce(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.sealMember(f.members[1], 1)
		if count := f.expectedRefreshCount.Load(); count != 1 {
			f.Errorf("ExpectRefreshes received %d groups, expected 1", count)
		}
	})
}

func TestApplyRefusesAMessageThatASealOvertakes(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		request := f.members[0].BuildMessage("text")
		f.onMessageProposal.Store(new(func() { f.sealMember(f.members[1], 1) }))
		f.requireError(f.members[0], request, korvelv1.Error_GROUP_SEALED)
		if slices.ContainsFunc(f.listRows(), func(row []byte) bool { return bytes.Contains(row, request.Message) }) {
			f.Fatal("the refused message is stored")
		}
	})
}

func TestSealCoversAJoinInFlight(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		joiner := f.authority.NewMember("joiner")
		f.accounts.onPrepare = func(*servicepb.JoinAttempt) { f.sealMember(joiner, 1) }
		f.addMembers(f.members[0], joiner)
		f.requireSendResult(f.members[1], korvelv1.Error_GROUP_SEALED)
		f.commitProposals(f.members[0], joiner.BuildRemove())
		f.requireSendResult(f.members[1], 0)
	})
}

func TestSealEndsOnlyWhenEveryLeafMeetsItsMinimum(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, first, second := f.members[0], f.members[1], f.members[2]
		f.sealMember(first, 2, []byte(first.User))
		f.sealMember(first, 1) // A delayed copy.
		f.sealMember(second, 1)
		f.refreshMember(first, 1)
		f.refreshMember(second, 1)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
		f.requireError(first, &korvelv1.AwaitUnsealRequest{}, korvelv1.Error_STALE_CREDENTIAL)
		f.refreshMember(first, 2)
		f.sealMember(first, 2) // A retry after the refresh.
		f.requireSendResult(sender, 0)
	})
}

func TestSenderWaitsForAWorkingSibling(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		sender, owner := f.members[0], f.members[2]
		f.accounts.verdict = servicepb.ExpediteResponse_REFRESHING
		f.sealMember(owner, 1)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
		synctest.Wait()
		if f.accounts.pollCount.Load() != 1 {
			f.Fatal("the refusal did not reach the account")
		}
		unseal := f.startRequest(sender, &korvelv1.AwaitUnsealRequest{AfterSequence: sender.Cursor})
		time.Sleep(100 * time.Millisecond)

		owner.IssueCredential(1)
		f.requireSuccess(owner, owner.BuildCommit(nil))
		refreshTime, response := time.Now(), (<-unseal).GetUnseal()
		if response.Sealed || time.Since(refreshTime) > 0 {
			f.Fatalf("%v after the refresh the sender got %v, expected the request to end at once",
				time.Since(refreshTime), response)
		}
		sender.ProcessRecords(response.Missed.Records)
		f.requireSuccess(sender, sender.BuildMessage("text"))
	})
}

func TestCommitterCausesNoEviction(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_EVICT
		f.sealMember(f.members[1], 1)
		f.commitProposals(f.members[0])
		if len(f.members[0].Proposals) > 0 {
			f.Fatal("the service proposed an eviction although no sender waits")
		}
		f.requireSendResult(f.members[0], korvelv1.Error_GROUP_SEALED)
	})
}

// awaitEviction returns for how long sender waited until the service required a commit.
func (f *fixture) awaitEviction(sender *grouptest.Member) time.Duration {
	f.Helper()
	for start := time.Now(); ; {
		if f.requireSuccess(sender, &korvelv1.AwaitUnsealRequest{}).GetUnseal().CommitRequired {
			return time.Since(start)
		}
	}
}

func TestWaitingSenderCommitsTheEviction(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_EVICT
		f.sealMember(f.members[1], 1)
		if waitTime := f.awaitEviction(f.members[0]); waitTime != 0 {
			f.Fatalf("the sender waited %v, expected 0", waitTime)
		}
		f.commitServiceProposals(f.members[0])
		f.requireMembership(f.members[1], korvelv1.Membership_EVICTED, 0)
		f.requireSendResult(f.members[0], 0)
	})
}

func TestSealedTimeHasAnHourlyBudget(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_REFRESHING
		for index, expected := range []time.Duration{scheduler.HourlySealBudget, 0} {
			f.sealMember(f.members[1], uint64(index+1))
			if waitTime := f.awaitEviction(f.members[0]); waitTime < expected || waitTime > expected+2*time.Second {
				f.Fatalf("revocation %d blocked the sender for %v, expected %v", index+1, waitTime, expected)
			}
			f.refreshMember(f.members[1], uint64(index+1)) // It overtakes the eviction.
			f.requireSendResult(f.members[0], 0)
		}
	})
}

func TestSealedTimeBudgetSurvivesALeaderChange(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.accounts.verdict = servicepb.ExpediteResponse_REFRESHING
		f.sealMember(f.members[1], 1)
		f.awaitEviction(f.members[0])
		f.refreshMember(f.members[1], 1)
		f.cluster.ChangeLeader(groupShard)
		f.sealMember(f.members[1], 2)
		if waitTime := f.awaitEviction(f.members[0]); waitTime > 7*time.Second {
			f.Fatalf("the second revocation blocked the sender for %v, expected at most 7s", waitTime)
		}
	})
}

func TestAwaitedRefreshPassesThoseOfOtherGroups(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, sender := f.members[0], f.members[1]
		defer occupyWorkers(f.cluster.Service(groupShard).(*service).refreshWorkers)()
		f.sealMember(owner, 1)
		f.requireSendResult(sender, korvelv1.Error_GROUP_SEALED)
		f.refreshMember(owner, 1)
		f.requireSendResult(sender, 0)
	})
}
