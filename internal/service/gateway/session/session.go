package session

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/servicepb"
	"korvel.example/korvel/mls/ciphersuite"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// refreshPriorityDuration bounds the priority that one pending revocation gives a session.
const refreshPriorityDuration = 10 * time.Minute

// Owner is the connection's side of a Session.
type Owner interface {
	// SendEnd tells the device that the service has ended its session. It must not block.
	SendEnd(cause *korvelv1.Error)
	// HandleEnd is called once, in a goroutine of its own.
	HandleEnd()
	// HandleRevocation is called, in a goroutine of its own, when another device of the user is revoked.
	HandleRevocation()
}

// Session is one device on one connection. It is safe for concurrent use after Table.AddSession.
type Session struct {
	Owner     Owner
	User      string
	DeviceKey []byte
	// HandlesDeposits is the field of the AuthenticateRequest, or of an earlier one with the same device key.
	HandlesDeposits bool
	// ClientVersion is the field of the AuthenticateRequest.
	ClientVersion uint32

	lease        *lease
	endCause     atomic.Pointer[korvelv1.Error]
	isActive     atomic.Bool // valid once isOpen is set
	isOpen       atomic.Bool
	organization string

	revocationCount atomic.Uint64
	priorityExpiry  atomic.Int64 // in ReadClock time; 0 if no revocation is pending

	activeRevocationCount atomic.Uint64 // as in servicepb.Caller

	mutex   sync.Mutex
	waiters []func(*korvelv1.Error) // pipelined behind the authentication
}

// VerifyAuthentication checks the device's signature of its connection's challenge.
func VerifyAuthentication(challenge []byte, input *korvelv1.AuthenticateRequest) *korvelv1.Error {
	switch {
	case input.User == "" || len(input.User) > korvelv1.MaxNameBytes || !utf8.ValidString(input.User):
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "user has %d bytes, expected 1 to %d bytes of UTF-8",
			len(input.User), korvelv1.MaxNameBytes)
	case len(input.DeviceKey) != ed25519.PublicKeySize:
		return korvelv1.Errorf(korvelv1.Error_INVALID_ARGUMENT, "device_key has %d bytes, expected %d",
			len(input.DeviceKey), ed25519.PublicKeySize)
	case !ciphersuite.VerifyEd25519(input.DeviceKey, korvelv1.BuildAuthenticationMessage(challenge, input.User), input.Signature):
		return korvelv1.Errorf(korvelv1.Error_UNAUTHENTICATED, "signature does not match device_key, user and this connection's challenge")
	}
	return nil
}

// Open obtains the lease, reads the device's state and calls finish. The read starts after a grant, so a
// revocation that it misses is in a later grant (P6). The owner then calls ReleaseWaiters or End.
func (s *Session) Open(ctx context.Context, input *korvelv1.AuthenticateRequest, finish func(*servicepb.DeviceState, error)) {
	caller := s.BuildCaller()
	caller.AccountSequence = input.AccountSequence
	caller.ErasureConfirmation = input.ErasureConfirmation
	caller.HistoryReceipts = input.HistoryReceipts[:min(len(input.HistoryReceipts), korvelv1.MaxHistoryReceipts)]
	s.lease.callWhenValid(func(refusal *korvelv1.Error) {
		if refusal != nil {
			finish(nil, refusal)
			return
		}
		router := s.lease.table.config.Router
		servicepb.GetDeviceState.CallAsync(ctx, router, s.lease.id, caller, func(state *servicepb.DeviceState, err error) {
			if err == nil {
				err = s.applyState(state)
			}
			finish(state, err)
		})
	})
}

func (s *Session) applyState(state *servicepb.DeviceState) error {
	if state.Error != nil {
		return state.Error
	}
	s.confirmActive(state.RevocationCount)
	s.organization = state.Organization
	s.HandlesDeposits = s.HandlesDeposits || state.HandlesDeposits
	s.isActive.Store(state.State == korvelv1.Device_ACTIVE)
	if !s.IsActive() {
		s.registerAsInactive()
	}
	return nil
}

// registerAsInactive may displace the oldest such session. Refusing the newest instead would let one
// idle client block every enrolment, link and recovery.
func (s *Session) registerAsInactive() {
	inactiveSessions := s.lease.table.inactiveSessions
	inactiveSessions.Add(s, struct{}{})
	if s.IsEnded() {
		inactiveSessions.Remove(s)
	}
}

// ReleaseWaiters marks the authentication as finished and resumes the pipelined requests.
func (s *Session) ReleaseWaiters() {
	s.mutex.Lock()
	waiters := s.waiters
	s.waiters = nil
	s.isOpen.Store(true)
	s.mutex.Unlock()
	for _, waiter := range waiters {
		s.CallWhenServable(waiter)
	}
}

// BuildCaller returns the identity with which the requests of s reach a shard.
func (s *Session) BuildCaller() *servicepb.Caller {
	return &servicepb.Caller{
		User: s.User, DeviceKey: s.DeviceKey, RevocationCount: s.revocationCount.Load(), HandlesDeposits: s.HandlesDeposits,
		ActiveRevocationCount: s.activeRevocationCount.Load(), ClientVersion: s.ClientVersion,
	}
}

// GetAccountShard returns the shard of the user's account.
func (s *Session) GetAccountShard() shard.ID { return s.lease.id }

// IsActive reports whether Open has found the device to be an active one of its user.
func (s *Session) IsActive() bool { return s.isActive.Load() }

// GetOrganization returns that of the account, once s is active.
func (s *Session) GetOrganization() string { return s.organization }

// GetEndCause returns nil until s has ended.
func (s *Session) GetEndCause() *korvelv1.Error { return s.endCause.Load() }

// IsOpen reports whether the authentication has finished.
func (s *Session) IsOpen() bool { return s.isOpen.Load() }

// IsReady reports whether CallWhenServable would pass nil at once.
func (s *Session) IsReady() bool { return s.isOpen.Load() && s.IsServable(ReadClock()) }

// IsEnded reports whether s is no longer served.
func (s *Session) IsEnded() bool { return s.endCause.Load() != nil }

// IsServable enforces P6. It reads the lease before the session, the reverse of lease.renew's writes.
func (s *Session) IsServable(now time.Duration) bool { return s.lease.isValid(now) && !s.IsEnded() }

// CallWhenServable calls callback with nil once s is authenticated and servable, or with the refusal.
func (s *Session) CallWhenServable(callback func(*korvelv1.Error)) {
	if !s.isOpen.Load() && s.addWaiter(callback) {
		return
	}
	if s.IsServable(ReadClock()) {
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
			s.CallWhenServable(callback)
		}
	})
}

func (s *Session) addWaiter(callback func(*korvelv1.Error)) bool {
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
func (s *Session) ObserveRevocations(count uint64, isPending bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch known := s.revocationCount.Load(); {
	case count < known:
		return
	case !isPending:
		s.priorityExpiry.Store(0)
	case count > known:
		s.priorityExpiry.Store(int64(ReadClock() + refreshPriorityDuration))
		go s.Owner.HandleRevocation()
	}
	s.revocationCount.Store(count)
}

// IsRefreshing reports whether the requests of s have the priority of a pending revocation.
func (s *Session) IsRefreshing() bool {
	expiry := s.priorityExpiry.Load()
	return expiry != 0 && int64(ReadClock()) < expiry
}

func (s *Session) endAndNotify(cause *korvelv1.Error) {
	wasServed := s.End(cause)
	if wasServed {
		s.Owner.SendEnd(cause)
	}
}

// End stops serving s and reports whether it was not ended before.
func (s *Session) End(cause *korvelv1.Error) bool {
	if !s.endCause.CompareAndSwap(nil, cause) {
		return false
	}
	s.lease.table.inactiveSessions.Remove(s)
	s.lease.table.sessionCount.Add(-1)
	s.lease.unregisterSession(s)
	go func() {
		s.ReleaseWaiters()
		s.Owner.HandleEnd()
	}()
	return true
}
