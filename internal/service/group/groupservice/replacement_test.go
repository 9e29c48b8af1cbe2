package groupservice

import (
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// invitationTerm is slightly above that of a small group on an idle node.
const invitationTerm = 310 * time.Millisecond

func (f *fixture) requireUnattended(expected map[string]int) {
	f.Helper()
	synctest.Wait()
	f.accounts.mutex.Lock()
	defer f.accounts.mutex.Unlock()
	for _, member := range f.members {
		if count := f.accounts.unattendedCounts[member.User]; count != expected[member.User] {
			f.Fatalf("the group was reported to %s as unattended %d times, expected %d", member.User, count, expected[member.User])
		}
	}
}

func TestInvitedMemberCommitsAReplacement(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, committer, bystander := f.members[0], f.members[1], f.members[2]
		f.gateway.connectMembers(f.members...)
		f.accounts.onPrepare = func(*servicepb.JoinAttempt) { t.Error("the account was asked to prepare a join") }
		f.startReplacement(owner)
		invited := f.requireInvitation(committer)
		f.requireSendResult(bystander, korvelv1.Error_GROUP_SEALED) // An offer protects nothing.
		blocked := f.startRequest(bystander, bystander.BuildCommit(nil))

		sequence := f.requireSuccess(committer, f.buildInvitedCommit(invited)).GetCommit().Sequence
		if response := <-blocked; response.GetCommit().GetConflict() == nil {
			f.Fatalf("the bystander's commit got %v, expected a conflict", response)
		}
		f.requireMembership(owner, korvelv1.Membership_MEMBER, 1)
		if membership := f.accounts.memberships[owner.User]; !membership.Delegated || membership.JoinSequence != sequence {
			f.Fatalf("the membership is %v, expected a delegated join at sequence %d", membership, sequence)
		}
		if event := f.events[len(f.events)-1]; !event.IsDeferrable || len(event.AddedUsers)+len(event.RemovedUsers) > 0 {
			f.Fatalf("the event is %.200v, expected that of a refresh", event)
		}
		f.requireAgreement()
		f.requireUnattended(nil)
		// A device without the earlier epochs joins from the Welcome.
		owner.AcceptWelcome(f.requireSuccess(owner, &korvelv1.GetJoinRequest{}).GetJoin())
		f.requireAgreement()
		f.requireSuccess(bystander, bystander.BuildMessage("text"))
	})
}

func TestSiblingIsToldAtOnceIfNoOtherMemberIsConnected(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, start := f.members[0], time.Now()
		f.gateway.connectMembers(owner)
		offer := f.startReplacement(owner)
		f.requireUnattended(map[string]int{owner.User: 1})
		if time.Since(start) > 0 {
			f.Fatalf("the report took %v", time.Since(start))
		}
		// The first member to connect finishes the group.
		f.gateway.connectMembers(f.members[2])
		f.submitOffer(offer)
		f.requireSuccess(f.members[2], f.buildInvitedCommit(f.requireInvitation(f.members[2])))
		f.requireAgreement()
	})
}

func TestSilentMembersDelayOtherCommitsForTwoTermsInAnEpoch(t *testing.T) {
	runWithGroup(t, 4, func(f *fixture) {
		owner, bystander := f.members[0], f.members[3]
		f.gateway.connectMembers(f.members[1], f.members[2])
		offer := f.startReplacement(owner)
		f.requireInvitation(f.members[1])
		time.Sleep(invitationTerm)
		f.requireInvitation(f.members[2])
		f.requireUnattended(map[string]int{owner.User: 1})
		time.Sleep(invitationTerm)
		f.submitOffer(offer)
		f.requireInvitation(f.members[1])
		start := time.Now()
		f.requireSuccess(bystander, bystander.BuildCommit(nil, f.members[2].BuildRemove()))
		if time.Since(start) > 0 {
			f.Fatalf("the third invitation delayed a commit by %v", time.Since(start))
		}
	})
}

func TestOnlyStaleUserNeedNotWaitForTheInvitedMember(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, committer, start := f.members[0], f.members[1], time.Now()
		f.gateway.connectMembers(committer)
		f.startReplacement(owner)
		late := f.buildInvitedCommit(f.requireInvitation(committer))
		f.requireSuccess(owner, owner.BuildCommit(nil))
		if time.Since(start) > 0 {
			f.Fatalf("the refresh took %v", time.Since(start))
		}
		f.requireConflict(committer, late)
		f.requireAgreement()
	})
}

func TestLostHedgeGetsATurnOnlyIfItsLeafIsStillStale(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, committer, other := f.members[0], f.members[1], f.members[2]
		buildHedge := func() *korvelv1.CommitRequest {
			request := owner.BuildCommit(nil)
			request.Invited, request.Hedged = true, true
			return request
		}
		f.sealMember(owner, 1)
		owner.IssueCredential(1)
		hedge := buildHedge()
		f.requireSuccess(other, other.BuildCommit(nil))
		if conflict := f.requireConflict(owner, hedge); conflict.ReservedMs == 0 || len(conflict.Records) != 1 {
			f.Fatalf("the conflict is %v, expected a turn and the winning commit", conflict)
		}

		f.syncMembers(owner)
		hedge = buildHedge()
		f.gateway.connectMembers(committer)
		f.offerReplacement(owner)
		f.requireSuccess(committer, f.buildInvitedCommit(f.requireInvitation(committer)))
		if conflict := f.requireConflict(owner, hedge); conflict.ReservedMs != 0 || len(conflict.Records) != 0 {
			f.Fatalf("the conflict after the Replacement is %v, expected no turn and no records", conflict)
		}
	})
}

func TestReplacementIsAcceptedOnlyFromTheLeadersOffer(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, committer := f.members[0], f.members[1]
		f.gateway.connectMembers(committer)
		owner.IssueCredential(1)
		other := owner.BuildReplacement()
		offer := f.startReplacement(owner)
		invited := f.requireInvitation(committer)
		f.cluster.ChangeLeader(groupShard)
		time.Sleep(time.Minute)
		f.requireConflict(committer, f.buildInvitedCommit(invited))
		f.gateway.takeInvitations()

		// Only an account verifies the signatures of a KeyPackage.
		f.submitOffer(offer)
		invited = f.requireInvitation(committer)
		forged := &korvelv1.CommitInvitation{Replacements: []*korvelv1.Replacement{other}}
		f.requireConflict(committer, f.buildInvitedCommit(invitation{forged, committer}))
		f.requireSuccess(committer, f.buildInvitedCommit(invited))
		f.requireAgreement()
	})
}

func TestReplayedReplacementCannotReturnALeafToTheSharedKey(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, committer := f.members[0], f.members[1]
		f.gateway.connectMembers(committer)
		offer := f.startReplacement(owner)
		invited := f.requireInvitation(committer)
		f.requireSuccess(committer, f.buildInvitedCommit(invited))
		f.commitProposals(owner)
		f.submitOffer(offer)
		if taken := f.gateway.takeInvitations(); len(taken) > 0 {
			f.Fatalf("got %d invitations for a current leaf", len(taken))
		}
		f.requireUnattended(nil) // The sibling would fetch the commit before done.
		f.requireConflict(committer, f.buildInvitedCommit(invited))

		// Validation refuses it too, whatever the leader's memory holds.
		offer.RevocationCount++
		f.submitOffer(offer)
		f.requireError(committer, f.buildInvitedCommit(f.requireInvitation(committer)), korvelv1.Error_KEY_PACKAGE_REJECTED)
	})
}

func TestNextSealVoidsAReplacement(t *testing.T) {
	runWithGroup(t, 2, func(f *fixture) {
		owner, committer := f.members[0], f.members[1]
		f.gateway.connectMembers(committer)
		offer := f.startReplacement(owner)
		commit := f.buildInvitedCommit(f.requireInvitation(committer))
		f.sealMember(owner, 2)
		f.requireError(committer, commit, korvelv1.Error_KEY_PACKAGE_REJECTED)
		time.Sleep(time.Second)
		f.submitOffer(offer) // It was delayed in the network.
		if taken := f.gateway.takeInvitations(); len(taken) > 0 {
			f.Fatalf("got %d invitations for a void Replacement", len(taken))
		}
		f.requireMembership(owner, korvelv1.Membership_MEMBER, 0)
	})
}

func TestReplacementCannotAddARemovedUser(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, committer := f.members[0], f.members[1]
		offer := f.startReplacement(owner)
		f.commitProposals(committer, owner.BuildRemove())
		add := mls.NewAddProposal(grouptest.Must(mls.ParseKeyPackage(offer.Replacement.KeyPackage)))
		f.submitOffer(offer)
		if response := f.submitRequest(committer, committer.BuildCommit(nil, add)); response.GetCommit().GetSequence() != 0 {
			f.Fatalf("the Add got %v, expected a refusal", response)
		}
		f.requireMembership(owner, korvelv1.Membership_REMOVED, 0)
	})
}

func TestOneCommitCarriesTheReplacementsThatArrivedMeanwhile(t *testing.T) {
	const ownerCount = 40
	runWithGroup(t, ownerCount+1, func(f *fixture) {
		committer := f.members[ownerCount]
		f.gateway.connectMembers(committer)
		for _, owner := range f.members[:ownerCount] {
			f.startReplacement(owner)
		}
		for _, expectedCount := range []int{1, ownerCount - 1} {
			invited := f.requireInvitation(committer)
			if len(invited.Replacements) != expectedCount {
				f.Fatalf("the invitation has %d Replacements, expected %d", len(invited.Replacements), expectedCount)
			}
			f.requireSuccess(committer, f.buildInvitedCommit(invited))
		}
		f.requireAgreement()
		f.requireUnattended(nil)
		last := f.members[ownerCount-1]
		last.AcceptWelcome(f.requireSuccess(last, &korvelv1.GetJoinRequest{}).GetJoin())
		f.requireAgreement()
	})
}

func TestStaleCommitterMustRefreshItsOwnLeaf(t *testing.T) {
	for name, offerReplacement := range map[string]func(*fixture, *grouptest.Member) *servicepb.OfferRequest{
		"after the owner's seal": (*fixture).startReplacement, "before the owner's seal": (*fixture).offerReplacement,
	} {
		t.Run(name, func(t *testing.T) {
			runWithGroup(t, 2, func(f *fixture) {
				owner, committer := f.members[0], f.members[1]
				f.gateway.connectMembers(committer)
				f.sealMember(committer, 1)
				offerReplacement(f, owner)
				invited := f.requireInvitation(committer)
				f.requireError(committer, f.buildInvitedCommit(invited), korvelv1.Error_STALE_CREDENTIAL)
				committer.IssueCredential(1)
				f.requireSuccess(committer, f.buildInvitedCommit(invited))
				f.requireAgreement()
			})
		})
	}
}

func TestWaitingSenderCommitsAReplacement(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		owner, sender := f.members[0], f.members[1]
		f.foreignMember = f.members[2]
		f.sealMember(owner, 1)
		foreign := f.startRequest(f.foreignMember, &korvelv1.AwaitUnsealRequest{AfterSequence: sender.Cursor})
		replies := f.startRequest(sender, &korvelv1.AwaitUnsealRequest{AfterSequence: sender.Cursor})
		f.startReplacement(owner)
		f.requireSuccess(sender, f.buildInvitedCommit(invitation{(<-replies).GetUnseal().GetCommitInvitation(), sender}))
		if reply := (<-foreign).GetUnseal(); reply == nil || reply.Sealed || reply.CommitInvitation != nil {
			f.Fatalf("another implementation got %v, expected only the end of the seal", reply)
		}
		f.requireAgreement()
		f.requireSuccess(sender, sender.BuildMessage("text"))
	})
}

func TestOneSiblingIsInvitedForAllUsersIfTheColleagueIsSilent(t *testing.T) {
	runWithGroup(t, 5, func(f *fixture) {
		owners := f.members[2:]
		f.gateway.connectMembers(f.members...)
		for _, owner := range owners {
			f.startReplacement(owner)
		}
		if taken := f.gateway.takeInvitations(); len(taken) != 1 {
			f.Fatalf("got %d invitations, expected 1", len(taken))
		}
		time.Sleep(invitationTerm)
		f.requireSuccess(owners[0], f.buildInvitedCommit(f.requireInvitation(owners[0])))
		for _, owner := range owners {
			f.requireMembership(owner, korvelv1.Membership_MEMBER, 1)
		}
		f.requireAgreement()
		f.requireUnattended(nil)
	})
}

// A sibling that must resync can carry nothing.
func TestInvitedSiblingMayRefreshOnlyItsOwnLeaf(t *testing.T) {
	runWithGroup(t, 3, func(f *fixture) {
		first, second, start := f.members[0], f.members[1], time.Now()
		f.gateway.connectMembers(first)
		f.startReplacement(first)
		f.startReplacement(second)
		f.requireInvitation(first)
		f.requireUnattended(map[string]int{first.User: 1})
		f.requireSuccess(first, first.BuildCommit(nil))
		f.requireSuccess(first, f.buildInvitedCommit(f.requireInvitation(first)))
		if time.Since(start) > 0 {
			f.Fatalf("the refreshes took %v", time.Since(start))
		}
		f.requireMembership(second, korvelv1.Membership_MEMBER, 1)
	})
}
