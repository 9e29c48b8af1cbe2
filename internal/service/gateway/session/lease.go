package session

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/service/gateway/wakeup"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	// MaxSessionsPerDevice bounds the sessions of one device on one gateway.
	MaxSessionsPerDevice       = 16
	maxInactiveSessionsPerUser = 2 * korvelv1.MaxDevices

	renewalsPerTerm = 4
	retryDelay      = 50 * time.Millisecond
	// renewalTimeout bounds the time for which a request waits for an expired lease.
	renewalTimeout = 3 * time.Second
	// sessionGracePeriod is how long sessions outlive their lease. Ending them makes idle devices
	// leave a partitioned node.
	sessionGracePeriod = 6 * time.Second
)

// lease is this gateway's permission to serve the devices of one account shard.
//
// P6: the shard acknowledges a revocation only after each lease has expired or has confirmed a
// later cursor. A grant's revoked sessions therefore end before its expiry is stored and before
// its cursor is sent, and a session is registered before its device state is read.
type lease struct {
	table  *Table
	id     shard.ID
	wake   wakeup.Signal
	expiry atomic.Int64 // in ReadClock time

	mutex    sync.Mutex
	sessions map[string][]*Session
	// waiters are called after the next renewal, with its error.
	waiters []func(*korvelv1.Error)
}

func (l *lease) isValid(now time.Duration) bool { return int64(now) < l.expiry.Load() }

// registerSession adds s. If its device, or its user's unenrolled keys together, have the maximum
// number of sessions, it returns the oldest of those, which the caller must end.
func (l *lease) registerSession(s *Session) *Session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sameDevice, inactive []*Session
	for _, other := range l.sessions[s.User] {
		if bytes.Equal(other.DeviceKey, s.DeviceKey) {
			sameDevice = append(sameDevice, other)
		} else if other.isOpen.Load() && !other.isActive.Load() {
			inactive = append(inactive, other)
		}
	}
	l.sessions[s.User] = append(l.sessions[s.User], s)
	switch {
	case len(sameDevice) >= MaxSessionsPerDevice:
		return sameDevice[0]
	case len(inactive) >= maxInactiveSessionsPerUser:
		return inactive[0]
	}
	return nil
}

func (l *lease) unregisterSession(s *Session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessions[s.User] = slices.DeleteFunc(l.sessions[s.User], func(other *Session) bool { return other == s })
	if len(l.sessions[s.User]) == 0 {
		delete(l.sessions, s.User)
	}
}

// callWhenValid calls callback with nil if the lease is valid, and otherwise after the next renewal.
// The lease may have expired again by the time of the call.
func (l *lease) callWhenValid(callback func(*korvelv1.Error)) {
	l.mutex.Lock()
	if l.isValid(ReadClock()) {
		l.mutex.Unlock()
		callback(nil)
		return
	}
	l.waiters = append(l.waiters, callback)
	l.mutex.Unlock()
	l.wake.Notify()
}

func (l *lease) run(ctx context.Context) {
	request := &servicepb.LeaseRequest{GatewayId: l.table.config.GatewayID, IsInitial: true}
	for ctx.Err() == nil {
		if l.isUnused() {
			request.IsInitial = true
			l.wake.Wait(ctx, nil)
			continue
		}
		nextRenewal, err := l.renew(ctx, request)
		l.callWaiters(err)
		if err != nil {
			shard.SleepContext(ctx, retryDelay)
		} else {
			l.waitForRenewal(ctx, nextRenewal)
		}
	}
}

// isUnused reports whether the lease has expired and nothing needs it.
func (l *lease) isUnused() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.sessions)+len(l.waiters) == 0 && !l.isValid(ReadClock())
}

// waitForRenewal returns at renewalTime or on request. Without sessions it waits for the expiry
// instead, and so still confirms a revocation that would otherwise wait for this lease.
func (l *lease) waitForRenewal(ctx context.Context, renewalTime time.Duration) {
	for {
		select {
		case <-l.wake:
			return
		case <-ctx.Done():
			return
		case <-backoff.StartTimer(renewalTime - ReadClock()):
		}
		l.mutex.Lock()
		hasSessions := len(l.sessions) > 0
		l.mutex.Unlock()
		if hasSessions || !l.isValid(ReadClock()) {
			return
		}
		renewalTime += retryDelay
	}
}

// renew obtains and applies one grant, advances request and returns the time of the next renewal.
func (l *lease) renew(ctx context.Context, request *servicepb.LeaseRequest) (time.Duration, *korvelv1.Error) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	requestTime := ReadClock()
	grant, err := servicepb.RenewLease.Call(ctx, l.table.config.Router, l.id, request)
	if err != nil {
		l.table.config.CountLeaseFailure()
		refusal := korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the node has no lease of shard %s: %v", l.id, err)
		if !l.isValid(ReadClock() - sessionGracePeriod) {
			l.endAllSessions(refusal)
		}
		return 0, refusal
	}
	if grant.ResetSessions && !request.IsInitial {
		l.endAllSessions(korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the node missed revocations of shard %s", l.id))
	}
	for _, device := range grant.Revoked {
		l.applyRevocation(device)
	}
	term := time.Duration(grant.TermMs) * time.Millisecond
	l.expiry.Store(int64(requestTime + term))
	needsConfirmation := grant.Cursor != request.Cursor
	request.Cursor, request.IsInitial = grant.Cursor, false
	if needsConfirmation {
		l.wake.Notify()
	}
	return requestTime + term/renewalsPerTerm, nil
}

func (l *lease) applyRevocation(device *servicepb.RevokedDevice) {
	l.mutex.Lock()
	sessions := slices.Clone(l.sessions[device.User])
	l.mutex.Unlock()
	for _, s := range sessions {
		switch {
		case !bytes.Equal(s.DeviceKey, device.DeviceKey):
			s.confirmActive(device.RevocationCount)
			continue
		case device.AccountDeactivated:
			s.endAndNotify(korvelv1.Errorf(korvelv1.Error_ACCOUNT_DEACTIVATED, "the account of user %q is deactivated", s.User))
		default:
			s.endAndNotify(korvelv1.Errorf(korvelv1.Error_DEVICE_REVOKED, "device %x is revoked", s.DeviceKey))
		}
	}
}

// confirmActive records that the account's first revocationCount revocations were of other devices.
func (s *Session) confirmActive(revocationCount uint64) {
	s.mutex.Lock()
	s.activeRevocationCount.Store(max(revocationCount, s.activeRevocationCount.Load()))
	s.mutex.Unlock()
	s.ObserveRevocations(revocationCount, true)
}

func (l *lease) listSessions() []*Session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(l.sessions))...)
}

func (l *lease) endAllSessions(cause *korvelv1.Error) {
	for _, s := range l.listSessions() {
		s.endAndNotify(cause)
	}
}

func (l *lease) callWaiters(err *korvelv1.Error) {
	l.mutex.Lock()
	waiters := l.waiters
	l.waiters = nil
	l.mutex.Unlock()
	if len(waiters) == 0 {
		return
	}
	// A long list must not delay the next renewal.
	go func() {
		for _, waiter := range waiters {
			waiter(err)
		}
	}()
}
