package gateway

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	leasesession "korvel.example/korvel/internal/gateway/session"
	"korvel.example/korvel/internal/servicepb"
	"korvel.example/korvel/internal/shard"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const (
	renewalsPerTerm = 4
	retryDelay      = 50 * time.Millisecond
	// renewalTimeout bounds the time for which a request waits for an expired lease.
	renewalTimeout = 3 * time.Second
	// sessionGracePeriod is how long sessions outlive their lease. Ending them makes idle devices
	// leave a partitioned node.
	sessionGracePeriod = 6 * time.Second
)

func readClock() time.Duration { return leasesession.ReadClock() }

// lease is this gateway's permission to serve the devices of one account shard.
//
// P6: the shard acknowledges a revocation only after each lease has expired or has confirmed a
// later cursor. A grant's revoked sessions therefore end before its expiry is stored and before
// its cursor is sent, and a session is registered before its device state is read.
type lease struct {
	gateway *Gateway
	id      shard.ID
	wake    wakeSignal
	expiry  atomic.Int64 // in readClock time

	mutex    sync.Mutex
	sessions map[string][]*session
	// waiters are called after the next renewal, with its error.
	waiters []func(*korvelv1.Error)
}

func (l *lease) isValid(now time.Duration) bool { return int64(now) < l.expiry.Load() }

// registerSession adds s. If its device, or its user's unenrolled keys together, have the maximum
// number of sessions, it returns the oldest of those, which the caller must end.
func (l *lease) registerSession(s *session) *session {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var sameDevice, inactive []*session
	for _, other := range l.sessions[s.user] {
		if bytes.Equal(other.deviceKey, s.deviceKey) {
			sameDevice = append(sameDevice, other)
		} else if other.isOpen.Load() && !other.isActive.Load() {
			inactive = append(inactive, other)
		}
	}
	l.sessions[s.user] = append(l.sessions[s.user], s)
	switch {
	case len(sameDevice) >= maxSessionsPerDevice:
		return sameDevice[0]
	case len(inactive) >= maxInactiveSessionsPerUser:
		return inactive[0]
	}
	return nil
}

func (l *lease) unregisterSession(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sessions[s.user] = slices.DeleteFunc(l.sessions[s.user], func(other *session) bool { return other == s })
	if len(l.sessions[s.user]) == 0 {
		delete(l.sessions, s.user)
	}
}

// callWhenValid calls callback with nil if the lease is valid, and otherwise after the next renewal.
// The lease may have expired again by the time of the call.
func (l *lease) callWhenValid(callback func(*korvelv1.Error)) {
	l.mutex.Lock()
	if l.isValid(readClock()) {
		l.mutex.Unlock()
		callback(nil)
		return
	}
	l.waiters = append(l.waiters, callback)
	l.mutex.Unlock()
	l.wake.notify()
}

func (l *lease) run(ctx context.Context) {
	request := &servicepb.LeaseRequest{GatewayId: l.gateway.id, IsInitial: true}
	for ctx.Err() == nil {
		if l.isUnused() {
			request.IsInitial = true
			l.wake.wait(ctx, nil)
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
	return len(l.sessions)+len(l.waiters) == 0 && !l.isValid(readClock())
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
		case <-time.After(renewalTime - readClock()):
		}
		l.mutex.Lock()
		hasSessions := len(l.sessions) > 0
		l.mutex.Unlock()
		if hasSessions || !l.isValid(readClock()) {
			return
		}
		renewalTime += retryDelay
	}
}

// renew obtains and applies one grant, advances request and returns the time of the next renewal.
func (l *lease) renew(ctx context.Context, request *servicepb.LeaseRequest) (time.Duration, *korvelv1.Error) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	requestTime := readClock()
	grant, err := servicepb.RenewLease.Call(ctx, l.gateway.router, l.id, request)
	if err != nil {
		l.gateway.metrics.leaseFailures.Inc()
		refusal := korvelv1.Errorf(korvelv1.Error_UNAVAILABLE, "the node has no lease of shard %s: %v", l.id, err)
		if !l.isValid(readClock() - sessionGracePeriod) {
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
		l.wake.notify()
	}
	return requestTime + term/renewalsPerTerm, nil
}

func (l *lease) applyRevocation(device *servicepb.RevokedDevice) {
	l.mutex.Lock()
	sessions := slices.Clone(l.sessions[device.User])
	l.mutex.Unlock()
	for _, s := range sessions {
		switch {
		case !bytes.Equal(s.deviceKey, device.DeviceKey):
			s.ObserveRevocations(device.RevocationCount, true)
		case device.AccountDeactivated:
			s.endAndNotify(korvelv1.Errorf(korvelv1.Error_ACCOUNT_DEACTIVATED, "the account of user %q is deactivated", s.user))
		default:
			s.endAndNotify(korvelv1.Errorf(korvelv1.Error_DEVICE_REVOKED, "device %x is revoked", s.deviceKey))
		}
	}
}

func (l *lease) listSessions() []*session {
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
