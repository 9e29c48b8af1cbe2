package groupservice

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/group/grouptest"
	"korvel.example/korvel/internal/service/servicepb"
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

func (g *gatewayStub) pushToOneMember(
	_ context.Context, _ shard.ID, request *servicepb.MemberPushRequest, _ time.Duration,
) string {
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
	request := i.member.BuildReplacingCommit(i.Replacements)
	request.Invited = true
	return request
}

// startReplacement seals the leaf of owner and offers its Replacement.
func (f *fixture) startReplacement(owner *grouptest.Member) *servicepb.OfferRequest {
	f.sealMember(owner, 1)
	return f.offerReplacement(owner)
}

func (f *fixture) offerReplacement(owner *grouptest.Member) *servicepb.OfferRequest {
	owner.IssueCredential(1)
	offer := &servicepb.OfferRequest{
		User: owner.User, RevocationCount: 1, Replacement: owner.BuildReplacement(), GroupIds: [][]byte{f.id[:]},
	}
	f.submitOffer(offer)
	return offer
}

// submitOffer returns once the leader has invited a member or found none.
func (f *fixture) submitOffer(offer *servicepb.OfferRequest) {
	grouptest.Must(servicepb.Offer.Call(f.Context(), f.cluster.Router(2), groupShard, offer))
	synctest.Wait()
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
