package gateway

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"korvel.example/korvel/internal/gateway/fanout"
	"korvel.example/korvel/internal/gateway/flowcontrol"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// refreshPriorityDuration bounds the priority that one pending revocation gives a session.
const refreshPriorityDuration = 10 * time.Minute

var errSessionClosed = korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the session is not open: authenticate first")

// session is one device on one connection.
type session struct {
	connection *connection
	lease      *lease
	endCause   atomic.Pointer[korvelv1.Error]
	id         uint32
	isActive   atomic.Bool // valid once isOpen is set
	isOpen     atomic.Bool
	subscriber *fanout.Subscriber
	user       string
	deviceKey  []byte
	// organization is that of the account. It is valid once isActive is true.
	organization string
	// acceptsHomes is AuthenticateRequest.accepts_home_addresses.
	acceptsHomes bool

	revocationCount atomic.Uint64
	priorityExpiry  atomic.Int64 // in readClock time; 0 if no revocation is pending
	usage           flowcontrol.Usage
	meter           atomic.Pointer[byteMeter] // nil until getMeter

	mutex   sync.Mutex
	waiters []func(*korvelv1.Error) // pipelined behind the authentication
}

func verifyAuthentication(challenge []byte, input *korvelv1.AuthenticateRequest) *korvelv1.Error {
	switch {
	case input.User == "" || len(input.User) > korvelv1.MaxNameBytes || !utf8.ValidString(input.User):
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "user has %d bytes, expected 1 to %d bytes of UTF-8", len(input.User), korvelv1.MaxNameBytes)
	case len(input.DeviceKey) != ed25519.PublicKeySize:
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "device_key has %d bytes, expected %d", len(input.DeviceKey), ed25519.PublicKeySize)
	case !ed25519.Verify(input.DeviceKey, korvelv1.BuildAuthenticationMessage(challenge, input.User), input.Signature):
		return korvelv1.Errorf(korvelv1.Error_UNAUTHENTICATED, "signature does not match device_key, user and this connection's challenge")
	}
	return nil
}

// open obtains the lease, reads the device's state, subscribes to the account and calls finish. The
// read starts after a grant, so a revocation that it misses is in a later grant (P6).
func (s *session) open(finish func(*korvelv1.AuthenticateResponse, error)) {
	gateway := s.connection.gateway
	s.lease.callWhenValid(func(refusal *korvelv1.Error) {
		if refusal != nil {
			finish(nil, refusal)
			return
		}
		servicepb.GetDeviceState.CallAsync(s.connection.ctx, gateway.router, s.lease.id, s.buildCaller(), func(state *servicepb.DeviceState, err error) {
			if err == nil && state.Error != nil {
				err = state.Error
			}
			if err != nil {
				finish(nil, err)
				return
			}
			s.ObserveRevocations(state.RevocationCount, true)
			s.organization = state.Organization
			response := &korvelv1.AuthenticateResponse{
				State: state.State, RevocationCount: state.RevocationCount, UnixMs: time.Now().UnixMilli(),
			}
			if s.isActive.Store(state.State == korvelv1.Device_ACTIVE); !s.isActive.Load() {
				s.registerAsInactive()
				finish(response, nil)
				return
			}
			response.HomeAddresses = s.assignHomes()
			s.subscriber.FollowAccount(func(err error) { finish(response, err) })
		})
	})
}

// registerAsInactive may displace the oldest such session. Refusing the newest instead would let one
// idle client block every enrolment, link and recovery.
func (s *session) registerAsInactive() {
	inactiveSessions := s.connection.gateway.inactiveSessions
	if inactiveSessions.Add(s, struct{}{}); s.isEnded() {
		inactiveSessions.Remove(s)
	}
}

func (g *Gateway) displaceSession(s *session, _ struct{}) {
	if !s.isEnded() {
		s.endAndNotify(g.shedRequest("sessions", "the node has too many sessions of unenrolled devices"))
	}
}

// releaseWaiters marks the authentication as finished and resumes the pipelined requests.
func (s *session) releaseWaiters() {
	s.mutex.Lock()
	waiters := s.waiters
	s.waiters = nil
	s.isOpen.Store(true)
	s.mutex.Unlock()
	for _, waiter := range waiters {
		s.callWhenServable(waiter)
	}
}

func (s *session) buildCaller() *servicepb.Caller {
	return &servicepb.Caller{User: s.user, DeviceKey: s.deviceKey, RevocationCount: s.revocationCount.Load()}
}

func (s *session) isEnded() bool { return s.endCause.Load() != nil }

// IsServable enforces P6. It reads the lease before the session, the reverse of lease.renew's writes.
func (s *session) IsServable(now time.Duration) bool { return s.lease.isValid(now) && !s.isEnded() }

// callWhenServable calls callback with nil once s is authenticated and servable, or with the refusal.
func (s *session) callWhenServable(callback func(*korvelv1.Error)) {
	if !s.isOpen.Load() && s.addWaiter(callback) {
		return
	}
	if s.IsServable(readClock()) {
		callback(nil)
		return
	}
	if cause := s.endCause.Load(); cause != nil {
		callback(cause)
		return
	}
	s.lease.callWhenValid(func(refusal *korvelv1.Error) {
		if refusal != nil {
			callback(refusal)
		} else {
			s.callWhenServable(callback)
		}
	})
}

func (s *session) addWaiter(callback func(*korvelv1.Error)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpen.Load() {
		return false
	}
	s.waiters = append(s.waiters, callback)
	return true
}

// ObserveRevocations records the account's revocation count, and whether a revocation is not done.
// Grants, pushes and responses overtake each other, so it ignores an older count.
func (s *session) ObserveRevocations(count uint64, isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch known := s.revocationCount.Load(); {
	case count < known:
		return
	case !isPending:
		s.priorityExpiry.Store(0)
	case count > known:
		s.priorityExpiry.Store(int64(readClock() + refreshPriorityDuration))
		go s.subscriber.PushHeldCommits()
	}
	s.revocationCount.Store(count)
}

// observeResponse gives s priority before its device learns of a revocation from response.
func (s *session) observeResponse(response []byte) {
	update := findEncodedField(response, fieldResponseAccount).bytes
	s.ObserveRevocations(findEncodedField(update, fieldRevocationCount).varint, true)
}

func (s *session) IsRefreshing() bool {
	expiry := s.priorityExpiry.Load()
	return expiry != 0 && int64(readClock()) < expiry
}

// endAndNotify ends s and sends the client a SessionEnd.
func (s *session) endAndNotify(cause *korvelv1.Error) {
	if s.end(cause) {
		s.connection.outbox.sendField(fieldSessionEnds, wirefield.EncodeMessage(&korvelv1.SessionEnd{SessionId: s.id, Error: cause}), nil)
	}
}

// end stops serving s, releases its subscriptions and reports whether it was not ended before.
func (s *session) end(cause *korvelv1.Error) bool {
	if !s.endCause.CompareAndSwap(nil, cause) {
		return false
	}
	gateway := s.connection.gateway
	gateway.inactiveSessions.Remove(s)
	gateway.sessionCount.Add(-1)
	s.connection.sessionCount.Add(-1)
	s.lease.unregisterSession(s)
	go func() {
		s.releaseWaiters()
		s.subscriber.Close()
	}()
	return true
}
