package gateway

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSiblingIsInvitedOnlyByNameAndForReplacements(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const user = "kofi"
		b.appendRecord(testGroup, nil, []string{user}, nil)
		s := connectClient(t, g).openSession(user, testGroup)
		s.sendRequest(buildResume([]groupID{testGroup}, false))
		status := &korvelv1.AccountUpdate{RevocationCount: 1, Revocations: []*korvelv1.RevocationStatus{{}}}
		synctest.Wait()
		b.publisher.PublishAccountUpdate(servicepb.LocateAccount(testLayout, user), user, status)
		synctest.Wait()
		for _, c := range []struct {
			includedUsers []string
			replacements  []*korvelv1.Replacement
			expected      string
		}{{nil, []*korvelv1.Replacement{{}}, ""}, {[]string{user}, nil, ""}, {[]string{user}, []*korvelv1.Replacement{{}}, user}} {
			update := &korvelv1.GroupUpdate{GroupId: testGroup[:], CommitInvitation: &korvelv1.CommitInvitation{Replacements: c.replacements}}
			request := &servicepb.MemberPushRequest{Update: update, IncludedUsers: c.includedUsers}
			if invited := b.publisher.PushToOneMember(t.Context(), testGroupShard, request, 0); invited != c.expected {
				t.Errorf("request %v invited %q, expected %q", request, invited, c.expected)
			}
		}
	})
}

func TestQueueTimeExtendsTheWaitForASlowGateway(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const user = "kofi"
		b.appendRecord(testGroup, nil, []string{user}, nil)
		connectClient(t, g).openSession(user, testGroup)
		b.Router(gatewayNode).RegisterNodeHandler(servicepb.NodeMethodPushToMember, func(request shard.Request) {
			time.AfterFunc(time.Second, func() { request.Reply([]byte(user), nil) })
		})
		request := &servicepb.MemberPushRequest{Update: &korvelv1.GroupUpdate{GroupId: testGroup[:]}}
		for queueTime, expected := range map[time.Duration]string{0: "", time.Second: user} {
			if invited := b.publisher.PushToOneMember(t.Context(), testGroupShard, request, queueTime); invited != expected {
				t.Errorf("with a queueTime of %v, %q was invited, expected %q", queueTime, invited, expected)
			}
			time.Sleep(time.Second) // An overdue reply blocks further pushes.
		}
	})
}

func TestInvitationWithManyReplacementsIsDelivered(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		s := connectClient(t, g).openSession("kofi", testGroup)
		s.sendRequest(buildResume([]groupID{testGroup}, false))
		synctest.Wait()
		replacements := slices.Repeat([]*korvelv1.Replacement{{KeyPackage: make([]byte, 900)}}, 1024)
		update := &korvelv1.GroupUpdate{GroupId: testGroup[:], CommitInvitation: &korvelv1.CommitInvitation{Replacements: replacements}}
		b.publisher.PushToOneMember(t.Context(), testGroupShard, &servicepb.MemberPushRequest{Update: update}, 0)
		waitUntil(t, "the invitation arrives", func() bool { return s.getPushes().invitationCount == 1 })
	})
}

func TestGroupIsOfflineWithoutASessionOfAMember(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		b.appendRecord(testGroup, nil, []string{"kofi"}, nil)
		isOffline := func() bool {
			return len(b.publisher.SelectOfflineGroups(t.Context(), testGroupShard, [][]byte{testGroup[:]})) == 1
		}
		client := connectClient(t, g)
		client.openSession("kofi", testGroup)
		if synctest.Wait(); isOffline() {
			t.Fatal("the group is offline while a member has a session")
		}
		client.disconnect()
		if synctest.Wait(); !isOffline() {
			t.Fatal("the group is online after its only member has disconnected")
		}
	})
}
