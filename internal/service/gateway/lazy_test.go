package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const lazyGroupCount, lazyMemberCount = 300, 40

// refreshAllGroups has the user of the first session refresh quiet groups, and one active group, the last.
func refreshAllGroups(t *testing.T, b *backend, g *Gateway) (sessions []*testSession, ids []groupID) {
	var users []string
	sessions = openSessions(t, g, lazyMemberCount)
	for _, s := range sessions {
		users = append(users, s.user)
	}
	ids = b.createGroups(lazyGroupCount, users...)
	for _, s := range sessions {
		s.expectChangedGroups(s.sendRequest(buildResume(ids, false)))
	}
	time.Sleep(5 * time.Second)
	b.appendRecord(ids[len(ids)-1], nil, nil, nil)
	b.appendRecord(ids[len(ids)-1], nil, nil, nil)
	for _, id := range ids[:len(ids)-3] {
		b.appendRefresh(id, users[0])
	}
	time.Sleep(time.Millisecond) // The last groups find the allowance of prompt deliveries used.
	for _, id := range ids[len(ids)-3:] {
		b.appendRefresh(id, users[0])
	}
	time.Sleep(flushInterval)
	return sessions, ids
}

// expectPromptRecords checks the records that s receives within a tick of action.
func (s *testSession) expectPromptRecords(action func(), expected ...uint64) {
	s.t.Helper()
	previousCount := len(s.getPushes().sequences)
	action()
	time.Sleep(2 * flushInterval)
	if received := s.getPushes().sequences[previousCount:]; !slices.Equal(received, expected) {
		s.t.Errorf("%s received the records %v, expected %v", s.user, received, expected)
	}
}

func TestRefreshesOfQuietGroupsArePushedLaterAndOnce(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, ids := refreshAllGroups(t, b, g)
		author, member := sessions[0], sessions[1]
		time.Sleep(2 * time.Second)
		if count := len(author.getPushes().sequences); count != lazyGroupCount+2 {
			t.Errorf("the author has %d records, expected %d", count, lazyGroupCount+2)
		}
		if sequences := member.getPushes().sequences; len(sequences) > lazyGroupCount/10 || !slices.Contains(sequences, 4) {
			t.Errorf("a member has the records %v, expected the active group's commit and at most a tenth of all", sequences)
		}
		member.expectPromptRecords(func() { b.appendRecord(ids[len(ids)-2], nil, nil, nil) }, 2, 3)
		member.expectPromptRecords(func() { b.appendRecord(ids[len(ids)-3], nil, nil, []string{member.user}) }, 2, 3)
		time.Sleep(25 * time.Second)
		for _, s := range sessions {
			if count := len(s.getPushes().sequences); count != lazyGroupCount+4 {
				t.Errorf("%s has %d records, expected %d", s.user, count, lazyGroupCount+4)
			}
		}
		expectMetric(t, g, "notifications_total", 0)
		expectMetric(t, g, "record_reads_total", 0)
	})
}

func TestHeldCommitsArePushedToAReporterBeforeTheRevocationIsRecorded(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, _ := refreshAllGroups(t, b, g)
		reporter, request := sessions[1], &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}
		reporter.expectCode(&korvelv1.Request{Body: request}, codeSuccess)
		time.Sleep(flushInterval)
		if count := len(reporter.getPushes().sequences); count != lazyGroupCount+2 {
			t.Errorf("the reporter has %d records, expected %d", count, lazyGroupCount+2)
		}
	})
}

func TestHeldCommitsArePushedAtOnceToARefreshingUser(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, _ := refreshAllGroups(t, b, g)
		s, update := sessions[1], &korvelv1.AccountUpdate{RevocationCount: 1, Revocations: []*korvelv1.RevocationStatus{{}}}
		b.publisher.PublishAccountUpdate(servicepb.LocateAccount(testLayout, s.user), s.user, update)
		time.Sleep(flushInterval)
		if count := len(s.getPushes().sequences); count != lazyGroupCount+2 {
			t.Errorf("the refreshing user has %d records, expected %d", count, lazyGroupCount+2)
		}
	})
}

// runWithFullLink keeps a write waiting for the node's link until the test calls releaseLink.
func runWithFullLink(t *testing.T, test func(t *testing.T, b *backend, g *Gateway, releaseLink func())) {
	bubble.RunTest(t, func(t *testing.T) {
		var link *traffic.Link
		link = traffic.NewLink(traffic.KindNodeLink, func(probe traffic.Probe) {
			time.AfterFunc(3*time.Millisecond, func() { link.DiscardProbe(probe) })
		})
		ctx, releaseLink := context.WithCancel(t.Context())
		for range 3 {
			go func() {
				for granted := make(chan struct{}, 1); ctx.Err() == nil; {
					if !link.RequestWrite(traffic.QueueBulk, int(traffic.KindNodeLink.GetPolicy().Window.InitialSize), func() { granted <- struct{}{} }) {
						select {
						case <-granted:
						case <-ctx.Done():
						}
					}
				}
			}()
		}
		b := newBackend(t)
		b.leaseTerm = 2 * time.Second
		config := Config{Link: link, Retention: time.Minute, ExchangePushLag: func(lag time.Duration) time.Duration { return lag }}
		test(t, b, b.startGateway(t, config), releaseLink)
	})
}

func TestFullLinkHoldsCommitsUntilTheirGroupIsUsed(t *testing.T) {
	runWithFullLink(t, func(t *testing.T, b *backend, g *Gateway, releaseLink func()) {
		sessions, ids := refreshAllGroups(t, b, g)
		member := sessions[1]
		time.Sleep(35 * time.Second) // The record cache has expired them.
		if sequences := member.getPushes().sequences; !slices.Equal(sequences, []uint64{2, 3, 4}) {
			t.Errorf("a member has the records %v, expected only those of the active group", sequences)
		}
		member.expectPromptRecords(func() { b.appendRecord(ids[0], nil, nil, nil) }, 2, 3)
		releaseLink()
		time.Sleep(400 * time.Millisecond)
		if count := len(member.getPushes().sequences); count > lazyGroupCount/2 {
			t.Errorf("a member has %d records after 400 ms, expected a gradual release", count)
		}
		time.Sleep(2 * time.Second)
		if count := len(member.getPushes().sequences); count != lazyGroupCount+3 {
			t.Errorf("a member has %d records once the link is idle, expected %d", count, lazyGroupCount+3)
		}
		expectMetric(t, g, "record_reads_total", 0)
	})
}

func TestResumedDeviceIsNotPushedTheHeldCommitsThatItHas(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, ids := refreshAllGroups(t, b, g)
		resumed := connectClient(t, g).openSession(sessions[1].user)
		summary := korvelv1.NewGroupSummary(1, len(ids))
		for _, id := range ids[:len(ids)-1] {
			summary.AddCursor(id, 2)
		}
		summary.AddCursor(ids[len(ids)-1], 4)
		request := &korvelv1.Request_Subscribe{Subscribe: &korvelv1.SubscribeRequest{Summary: summary}}
		resumed.expectChangedGroups(resumed.sendRequest(&korvelv1.Request{Body: request}))
		resumed.expectPromptRecords(func() { b.appendRecord(ids[len(ids)-2], nil, nil, nil) }, 3)
		resumed.expectPromptRecords(func() { time.Sleep(30 * time.Second) })
	})
}

func TestInvitationGoesToTheFirstAvailablePreferredMember(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		sessions, ids := refreshAllGroups(t, b, g)
		for _, id := range ids[:5] {
			request := &servicepb.MemberPushRequest{
				Update: &korvelv1.GroupUpdate{GroupId: id[:]}, ExcludedUsers: []string{sessions[3].user},
				PreferredUsers: []string{"offline", sessions[3].user, sessions[7].user, sessions[2].user},
			}
			if user := b.publisher.PushToOneMember(t.Context(), servicepb.LocateGroup(testLayout, id[:]), request, 0); user != sessions[7].user {
				t.Errorf("%q was invited, expected %q", user, sessions[7].user)
			}
			// A member who has just been invited is not preferred.
			if user := b.publisher.PushToOneMember(t.Context(), servicepb.LocateGroup(testLayout, id[:]), request, 0); user != sessions[2].user {
				t.Errorf("%q was invited second, expected %q", user, sessions[2].user)
			}
			time.Sleep(time.Second)
		}
	})
}
