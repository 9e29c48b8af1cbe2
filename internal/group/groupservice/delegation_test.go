package groupservice

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/group/grouptest"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// gatewayStub pushes each invitation to the first eligible connected member.
type gatewayStub struct {
	mutex       sync.Mutex
	connected   []*grouptest.Member
	invitations []invitation
}

type invitation struct {
	*korvelv1.CommitInvitation
	member *grouptest.Member
}

func (g *gatewayStub) connectMembers(members ...*grouptest.Member) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.connected = members
}

func (g *gatewayStub) pushToOneMember(_ context.Context, _ shard.ID, request *servicepb.MemberPushRequest) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var preferred []*grouptest.Member
	for _, user := range request.PreferredUsers {
		if index := slices.IndexFunc(g.connected, func(m *grouptest.Member) bool { return m.User == user }); index >= 0 {
			preferred = append(preferred, g.connected[index])
		}
	}
	for _, member := range append(preferred, g.connected...) {
		isIncluded := len(request.IncludedUsers) == 0 || slices.Contains(request.IncludedUsers, member.User)
		if isIncluded && !slices.Contains(request.ExcludedUsers, member.User) {
			g.invitations = append(g.invitations, invitation{request.Update.CommitInvitation, member})
			return member.User
		}
	}
	return ""
}

func (g *gatewayStub) takeInvitations() (taken []invitation) {
	synctest.Wait()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	taken, g.invitations = g.invitations, nil
	return taken
}

func (f *fixture) requireInvitation(expected *grouptest.Member) invitation {
	f.Helper()
	taken := f.gateway.takeInvitations()
	if len(taken) != 1 || taken[0].member != expected {
		f.Fatalf("got %d invitations, expected one for %s", len(taken), expected.User)
	}
	return taken[0]
}

func (f *fixture) buildInvitedCommit(i invitation) *korvelv1.CommitRequest {
	f.syncMembers(i.member)
	var references []*mls.Message
	var tags [][]byte
	for _, proposal := range i.Proposals {
		tagged := grouptest.Must(i.member.Group.TagProposal(grouptest.Must(mls.ParseMessage(proposal.Body))))
		references, tags = append(references, tagged), append(tags, tagged.Public.MembershipTag)
	}
	request := i.member.BuildCommit(references)
	request.Invited, request.MembershipTags = true, tags
	return request
}

// startDelegation seals owner's leaf and submits its delegated refresh.
func (f *fixture) startDelegation(owner *grouptest.Member) (*korvelv1.ProposeUpdateRequest, <-chan *korvelv1.Response) {
	request := f.buildDelegation(owner)
	return request, f.startRequest(owner, request)
}

func (f *fixture) startContendedRefresh(owner *grouptest.Member) <-chan *korvelv1.Response {
	request := f.buildDelegation(owner)
	request.Contended = true
	return f.startRequest(owner, request)
}

func (f *fixture) buildDelegation(owner *grouptest.Member) *korvelv1.ProposeUpdateRequest {
	f.sealMember(owner, 1)
	owner.IssueCredential(1)
	request := owner.BuildUpdate()
	request.Delegate = true
	return request
}

func (f *fixture) requireAgreement() {
	f.Helper()
	f.syncMembers(f.members...)
	for _, member := range f.members {
		if !bytes.Equal(member.Group.EpochAuthenticator(), f.members[0].Group.EpochAuthenticator()) {
			f.Fatalf("%s has diverged", member.User)
		}
	}
}

func TestInvitedMemberCommitsADelegatedRefresh(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, committer, bystander := f.members[0], f.members[1], f.members[2]
		f.gateway.connectMembers(f.members...)
		request, responses := f.startDelegation(owner)
		invited := f.requireInvitation(committer)
		f.requireSendResult(bystander, korvelv1.Error_GROUP_SEALED) // A held proposal protects nothing.
		blocked := f.startRequest(bystander, bystander.BuildCommit(nil))

		sequence := f.requireSuccess(committer, f.buildInvitedCommit(invited)).GetCommit().Sequence
		if response := <-blocked; response.GetCommit().GetConflict() == nil {
			f.Fatalf("the bystander's commit got %v, expected a conflict", response)
		}
		f.requireSequence(<-responses, sequence)
		f.requireSequence(f.submitRequest(owner, request), sequence) // Its reply was lost.
		f.requireMembership(owner, korvelv1.Membership_MEMBER, 1)
		if !f.accounts.memberships[owner.User].Delegated {
			f.Fatal("the membership is not reported as delegated")
		}
		f.requireAgreement()
		f.requireSendResult(bystander, 0)
	})
}

func TestSiblingCommitsAfterTwoSilentMembers(t *testing.T) {
	for _, isLateCommitFirst := range []bool{false, true} {
		runWithGroup(t, 4, func(f *fixture) {
			f.gateway.connectMembers(f.members...)
			owner, start := f.members[0], time.Now()
			_, responses := f.startDelegation(owner)
			late := f.buildInvitedCommit(f.requireInvitation(f.members[1]))
			time.Sleep(350 * time.Millisecond)
			f.requireInvitation(f.members[2])
			if conflict := (<-responses).GetCommit().GetConflict(); conflict.GetReservedMs() == 0 || time.Since(start) > 610*time.Millisecond {
				f.Fatalf("after %v the sibling got %v, expected a reservation after 600 ms", time.Since(start), conflict)
			}
			if own := owner.BuildCommit(nil); isLateCommitFirst {
				f.requireSuccess(f.members[1], late)
				f.requireConflict(owner, own)
			} else {
				f.requireSuccess(owner, own)
				f.requireConflict(f.members[1], late)
			}
			f.requireMembership(owner, korvelv1.Membership_MEMBER, 1)
			f.requireAgreement()
		})
	}
}

func TestSiblingCommitsAtOnceWithNoMemberConnected(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.gateway.connectMembers(f.members[0])
		start := time.Now()
		_, responses := f.startDelegation(f.members[0])
		if conflict := (<-responses).GetCommit().GetConflict(); conflict.GetReservedMs() == 0 || time.Since(start) > 0 {
			f.Fatalf("after %v the sibling got %v, expected a reservation at once", time.Since(start), conflict)
		}
	})
}

func TestDelegationSurvivesALeaderChange(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.gateway.connectMembers(f.members...)
		request, responses := f.startDelegation(f.members[0])
		f.requireInvitation(f.members[1])
		f.cluster.ChangeLeader(groupShard)
		if response := <-responses; response.GetCommit().GetSequence() != 0 {
			f.Fatalf("the sibling got %v although nothing is committed", response)
		}
		time.Sleep(time.Minute)
		f.gateway.takeInvitations()
		responses = f.startRequest(f.members[0], request)
		f.requireSuccess(f.members[1], f.buildInvitedCommit(f.requireInvitation(f.members[1])))
		f.requireSequence(<-responses, 3)
	})
}

func TestStaleCommitterMustRefreshItsOwnLeaf(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		committer := f.members[1]
		f.gateway.connectMembers(committer)
		_, responses := f.startDelegation(f.members[0])
		f.sealMember(committer, 1)
		invited := f.requireInvitation(committer)
		f.requireError(committer, f.buildInvitedCommit(invited), korvelv1.Error_STALE_CREDENTIAL)
		committer.IssueCredential(1)
		f.requireSuccess(committer, f.buildInvitedCommit(invited))
		f.requireSequence(<-responses, 3)
		f.requireSendResult(committer, 0)
	})
}

func TestSiblingsThatAreBehindShareOneInvitedCommit(t *testing.T) {
	runWithGroup(t, 6, func(f *fixture) {
		committer, owners := f.members[0], f.members[1:]
		f.gateway.connectMembers(committer)
		f.commitProposals(committer)
		var refreshes sync.WaitGroup
		for _, owner := range owners {
			owner.IssueCredential(1)
			refreshes.Go(func() {
				for request := owner.BuildUpdate(); ; time.Sleep(50 * time.Millisecond) {
					request.Delegate = true
					conflict := f.submitRequest(owner, request).GetCommit().GetConflict()
					if conflict == nil {
						return
					}
					request = owner.BuildUpdateAhead(grouptest.Must(mls.ParseGroupContext(conflict.GroupContext)))
				}
			})
		}
		commitCount := 0
		for range 50 {
			time.Sleep(10 * time.Millisecond)
			for _, invited := range f.gateway.takeInvitations() {
				f.requireSuccess(committer, f.buildInvitedCommit(invited))
				commitCount++
			}
		}
		refreshes.Wait()
		if commitCount > 2 {
			f.Errorf("%d refreshes took %d commits, expected at most 2", len(owners), commitCount)
		}
		for _, owner := range owners {
			f.requireMembership(owner, korvelv1.Membership_MEMBER, 1)
		}
		f.requireAgreement()
	})
}

func TestSiblingWithAnExpiredBacklogGetsNoSigningContext(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		f.commitProposals(f.members[1])
		time.Sleep(2 * testRetention)
		f.commitProposals(f.members[1])
		_, responses := f.startDelegation(f.members[0])
		if conflict := (<-responses).GetCommit().GetConflict(); conflict == nil || conflict.GroupContext != nil {
			f.Fatalf("the sibling got %v, expected a conflict without a GroupContext", conflict)
		}
	})
}

// commitCollection uses the turn in the first of replies, and expects its commit to answer the others.
func (f *fixture) commitCollection(committer *grouptest.Member, replies []<-chan *korvelv1.Response) {
	f.Helper()
	turn := (<-replies[0]).GetCommit().GetConflict()
	commit := f.buildInvitedCommit(invitation{&korvelv1.CommitInvitation{Proposals: turn.Proposals}, committer})
	commit.Invited = false
	sequence := f.requireSuccess(committer, commit).GetCommit().Sequence
	for _, responses := range replies[1:] {
		f.requireSequence(<-responses, sequence)
	}
}

func TestDelegationsOfARecallShareOneCommit(t *testing.T) {
	const ownerCount, arrivalInterval = 6, 100 * time.Millisecond
	for _, absentCount := range []int{0, 2} {
		runWithGroup(t, 1+ownerCount+absentCount, func(f *fixture) {
			for _, member := range f.members[1:] {
				f.sealMember(member, 1)
			}
			start := time.Now()
			var replies []<-chan *korvelv1.Response
			for _, owner := range f.members[1 : 1+ownerCount] {
				time.Sleep(arrivalInterval)
				replies = append(replies, f.startContendedRefresh(owner))
			}
			f.commitCollection(f.members[1], replies)
			if hasWaited := time.Since(start) > ownerCount*arrivalInterval; hasWaited != (absentCount > 0) {
				f.Fatalf("with %d absent users the turn came after %v", absentCount, time.Since(start))
			}
			f.requireAgreement()
		})
	}
}

func TestCollectionWaitsForProposalsThatAwaitValidation(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		for _, member := range f.members {
			f.sealMember(member, 1)
		}
		turns := f.startContendedRefresh(f.members[0])
		time.AfterFunc(2500*time.Millisecond, occupyWorkers(f.cluster.Service(groupShard).(*service).refreshWorkers))
		second := f.startContendedRefresh(f.members[1])
		third := f.startContendedRefresh(f.members[2])
		if turn := (<-turns).GetCommit().GetConflict(); len(turn.GetProposals()) != 2 {
			t.Errorf("the first sibling got %v, expected a turn with the queued proposals", turn)
		}
		<-second
		<-third
	})
}
