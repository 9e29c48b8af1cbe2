package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/traffic"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/gateway/fanout"
	"korvel.example/korvel/internal/service/gateway/flowcontrol"
	"korvel.example/korvel/internal/service/gateway/receipts"
	"korvel.example/korvel/internal/service/gateway/session"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var errSessionClosed = korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the session is not open: authenticate first")

func readClock() time.Duration { return session.ReadClock() }

// clientSession joins a session to its connection, its subscriptions and its budgets.
type clientSession struct {
	session.Session
	connection *connection
	id         uint32
	// acceptsHomes is AuthenticateRequest.accepts_home_addresses.
	acceptsHomes bool
	// homesDigest identifies the latest home addresses.
	homesDigest atomic.Uint64
	subscriber  *fanout.Subscriber
	gate        *receipts.Gate
	usage       flowcontrol.Usage
	meter       atomic.Pointer[byteMeter] // nil until getMeter
	// countOnce adds the session to connection.activeSessionCount and to its organization, unless it has ended.
	countOnce         sync.Once
	leaveOrganization func()
	// bulkPriorityExpiry is a readClock time, before which the device counts as sending.
	bulkPriorityExpiry atomic.Int64
}

// openAndFollow opens s, subscribes it to its account if its device is active, and calls finish.
func (s *clientSession) openAndFollow(input *korvelv1.AuthenticateRequest, finish func(*korvelv1.AuthenticateResponse, error)) {
	follow := func(state *servicepb.DeviceState) {
		response := &korvelv1.AuthenticateResponse{
			State: state.State, RevocationCount: state.RevocationCount, UnixMs: s.connection.gateway.readTime().UnixMilli(),
			HistoryReceipt: state.HistoryReceipt, RetentionClockMs: state.RetentionClockMs,
		}
		if !s.IsActive() {
			finish(response, nil)
			return
		}
		s.countOnce.Do(func() {
			s.leaveOrganization = s.connection.gateway.flow.JoinOrganization(&s.usage, s.GetOrganization(), s.User)
			s.connection.outbox.share.Store(s.getShare())
			s.connection.activeSessionCount.Add(1)
		})
		response.HomeAddresses = s.assignHomes()
		if s.ClientVersion >= korvelv1.ClientVersion4 { // The SDK sends a summary next.
			s.subscriber.LoadGroups()
		}
		s.gate.CallWhenChecked(s.GetAccountShard(), func(err error) {
			if err != nil {
				finish(nil, err)
				return
			}
			s.subscriber.FollowAccount(func(err error) { finish(response, err) })
		})
	}
	s.Open(s.connection.ctx, input, func(state *servicepb.DeviceState, err error) {
		if err != nil {
			finish(nil, err)
			return
		}
		// The account's shard has answered, so the nodes whose clocks are polled are likely to answer too.
		s.connection.gateway.runAfterClockPoll(func() { follow(state) })
	})
}

func (s *clientSession) getShare() *traffic.Share { return s.usage.GetOrganization().GetShare() }

// observeResponse gives s priority before its device learns of a revocation from response.
func (s *clientSession) observeResponse(response []byte) {
	update := findEncodedField(response, fieldResponseAccount).bytes
	s.ObserveRevocations(findEncodedField(update, fieldRevocationCount).varint, true)
}

// SendEnd implements session.Owner.
func (s *clientSession) SendEnd(cause *korvelv1.Error) {
	end := wirefield.EncodeMessage(&korvelv1.SessionEnd{SessionId: s.id, Error: cause})
	s.connection.outbox.sendField(fieldSessionEnds, end, nil)
	if cause.GetCode().IsRetryable() {
		s.connection.unusedTimer.Reset(reauthenticationTimeout)
	} else {
		s.connection.unusedTimer.Reset(authenticationTimeout)
	}
}

// HandleEnd implements session.Owner.
func (s *clientSession) HandleEnd() {
	s.countOnce.Do(func() {})
	if s.leaveOrganization != nil {
		s.leaveOrganization()
		s.connection.activeSessionCount.Add(-1)
	}
	s.connection.sessionCount.Add(-1)
	s.subscriber.Close()
	s.gate.Close()
	s.reportUnconfirmedPushes()
}

// HandleRevocation implements session.Owner.
func (s *clientSession) HandleRevocation() { s.subscriber.PushHeldCommits() }
