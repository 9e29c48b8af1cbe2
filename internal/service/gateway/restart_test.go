package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestSaturationDuringRefusalsDelaysNoLaterHandshake(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const handshakesPerSecond, clientCount = 80, 160
		saturationEnd := time.Now().Add(100 * time.Millisecond)
		s := startReconnectStorm(t, newBackend(t).startGateway(t, Config{
			Limits:            Limits{MaxHandshakesPerSecond: handshakesPerSecond},
			GetProcessorDelay: func() time.Duration { return max(0, time.Until(saturationEnd)) },
		}))
		for index := range clientCount {
			s.openSession(fmt.Sprint("user", index))
		}
		time.Sleep((clientCount/handshakesPerSecond + 1) * time.Second)
		if count := s.connectedCount.Load(); count != clientCount {
			t.Errorf("%d clients are connected, expected %d", count, clientCount)
		}
	})
}

func TestClientWaitsBrieflyForPreferredNodeAfterLossOfAllNodes(t *testing.T) {
	const preferredAddress = "127.0.0.1:2"
	for _, test := range []struct {
		name                                      string
		preferredOutage, otherOutage, maxDuration time.Duration
		isUrgent, expectsPreferred                bool
	}{
		{"preferred node starts last", 4 * time.Second, 3 * time.Second, 5 * time.Second, false, true},
		{"preferred node stays down", time.Hour, time.Minute, 75 * time.Second, false, false},
		{"report of a theft", 4 * time.Second, 2 * time.Second, 2500 * time.Millisecond, true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithGateway(t, Limits{}, func(t *testing.T, _ *backend, g *Gateway) {
				s, stopTime := startReconnectStorm(t, g), time.Now().Add(5*time.Second)
				address, dial := s.config.Addresses[0], s.config.DialContext
				var socket atomic.Pointer[net.Conn]
				var isOnPreferred atomic.Bool
				s.config.PreferredAddress, s.config.Addresses = preferredAddress, []string{preferredAddress, address, "127.0.0.1:3"}
				s.config.DialContext = func(ctx context.Context, protocol, target string) (net.Conn, error) {
					outage := test.otherOutage
					if target == preferredAddress {
						outage = test.preferredOutage
					}
					if elapsed := time.Since(stopTime); elapsed >= 0 && elapsed < outage {
						return nil, errors.New("connection refused")
					}
					opened, err := dial(ctx, protocol, address)
					socket.Store(&opened)
					isOnPreferred.Store(target == preferredAddress)
					return opened, err
				}
				session, request := s.openSession("kofi"), buildSend(testGroup, 1)
				if test.isUrgent {
					request = &korvelv1.Request{Body: &korvelv1.Request_Revoke{Revoke: &korvelv1.RevokeRequest{}}}
				}
				time.Sleep(time.Until(stopTime))
				_ = (*socket.Load()).Close()
				ctx, cancel := context.WithTimeout(t.Context(), test.maxDuration)
				defer cancel()
				_, err := session.Call(ctx, request)
				if err != nil || isOnPreferred.Load() != test.expectsPreferred || s.handshakeCount.Load() != 2 {
					t.Errorf("the call ended with error %v, on the preferred node %t, after %d handshakes; expected none, %t and 2",
						err, isOnPreferred.Load(), s.handshakeCount.Load(), test.expectsPreferred)
				}
			})
		})
	}
}

// createGroupsOnOneShard creates count groups of users on the first group shard.
func (b *backend) createGroupsOnOneShard(count int, users []string) (ids []groupID) {
	for index := 0; len(ids) < count; index++ {
		if id := buildGroupID(index); servicepb.LocateGroup(testLayout, id[:]).Index() == 0 {
			b.appendRecord(id, nil, users, nil)
			ids = append(ids, id)
		}
	}
	return ids
}

func TestIndexLoadsInFewRoundTripsFromSaturatedLeaders(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const userCount, groupCount, replyDelay, maxRoundTripCount = 400, 75, time.Second, 5
		b := newBackend(t)
		g := b.startGateway(t, Config{})
		users, sessions, requestIDs := make([]string, userCount), make([]*testSession, userCount), make([]uint64, userCount)
		for index := range users {
			users[index] = fmt.Sprint("user", index)
			sessions[index] = connectClient(t, g).newSession(users[index])
		}
		groups := b.createGroupsOnOneShard(groupCount, users)
		b.interceptReply.Store(new(func(request shard.Request, send func()) {
			var heads servicepb.HeadsRequest
			isQuery := request.Method == servicepb.MethodGetHeads && heads.UnmarshalVT(request.Payload) == nil
			if isQuery && len(heads.GroupIds) > 0 || request.Method == servicepb.MethodListGroups {
				shard.SleepContext(t.Context(), replyDelay)
			}
			send()
		}))
		for index, s := range sessions {
			s.sendRequest(s.buildAuthentication())
			requestIDs[index] = s.sendRequest(buildResume(groups, false))
		}
		time.Sleep(maxRoundTripCount * replyDelay)
		startTime := time.Now()
		for index, s := range sessions {
			if response := s.expectChangedGroups(requestIDs[index]); len(response.ChangedBuckets) > 0 {
				t.Fatalf("the buckets %v of %s differ from the index, expected none", response.ChangedBuckets, s.user)
			}
		}
		if excess := time.Since(startTime); excess > 0 {
			t.Errorf("the summaries took %v more than %d round trips", excess, maxRoundTripCount)
		}
	})
}

func TestUsersWithoutSessionAreLoadedAfterCatchUp(t *testing.T) {
	runWithGateway(t, Limits{}, func(t *testing.T, b *backend, g *Gateway) {
		const userCount = 1000
		groups, readPermit := b.createGroups(1, "kofi"), make(chan struct{})
		var listedCount atomic.Int64
		b.interceptReply.Store(new(func(request shard.Request, send func()) {
			var list servicepb.UserList
			if request.Method == servicepb.MethodReadRecords {
				<-readPermit
			} else if request.Method == servicepb.MethodListGroups && list.UnmarshalVT(request.Payload) == nil {
				listedCount.Add(int64(len(list.Users)))
			}
			send()
		}))
		s, download := connectClient(t, g).openSession("kofi"), buildSubscribe(groups...)
		download.GetSubscribe().MaxRecordBytes = 1 << 10
		s.sendRequest(download)
		time.Sleep(time.Second)
		for index := range userCount {
			g.hub.RetainUser(fmt.Sprint("user", index), time.Hour)
		}
		time.Sleep(time.Second)
		if count := listedCount.Load(); count > userCount/4 {
			t.Errorf("%d of %d users were loaded during the catch-up, expected one batch for each account shard", count, userCount)
		}
		close(readPermit)
		waitUntil(t, "the record is pushed and all users are loaded", func() bool {
			return slices.Equal(s.getPushes().sequences, []uint64{1}) && listedCount.Load() == userCount
		})
	})
}
