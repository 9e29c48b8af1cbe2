package session

import (
	"context"
	"errors"
	"time"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/cpulimit"
	"korvel.example/korvel/internal/engine/failure"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// Call sends request and retries it until it is answered, ctx ends or the device disconnects.
func (s *Session) Call(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	c, err := s.GetConnection()
	if err != nil {
		return nil, err
	}
	request.FollowsConflict = ctx.Value(conflictKey{}) != nil
	start := time.Now()
	response, err := c.transport.Call(ctx, request)
	if err == nil && !s.clock.IsSet() {
		// A response can overtake the handler of the authentication that preceded it.
		err = concurrency.WaitForChannel(ctx, c.timeKnown)
	}
	if err == nil {
		s.KeepReceipt(response.HistoryReceipt, response.GetCommit() != nil)
		c.minCallTime.Store(min(c.minCallTime.Load(), int64(time.Since(start))))
		if isBackground(ctx) {
			c.backgroundWindow.recordCall(request.SizeVT() + response.SizeVT())
		}
		return response, nil
	}
	err = failure.Translate(err)
	if failure.IsAny(err, failure.ErrRevoked, failure.ErrDeactivated) {
		s.Stop(err)
	} else if c.ctx.Err() != nil {
		err = errors.Join(err, context.Cause(c.ctx))
	}
	return nil, err
}

// CallWithPriority is Call for a request that precedes the queued ones, as those of the account do (P3).
func (s *Session) CallWithPriority(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	return s.Call(transport.WithPriority(ctx), request)
}

// CallGroup is Call for a request to the group id.
func (s *Session) CallGroup(ctx context.Context, id []byte, request *korvelv1.Request) (*korvelv1.Response, error) {
	request.GroupId = id
	if request.GetFetch() != nil || request.GetGetJoin() != nil || request.GetGetTree() != nil {
		var finishCall func()
		ctx, finishCall = s.blockedReads.observeCall(ctx, api.GroupID(id))
		defer finishCall()
	}
	return s.Call(ctx, request)
}

// CallSubscribe is Call for a SubscribeRequest.
func (s *Session) CallSubscribe(ctx context.Context, request *korvelv1.SubscribeRequest) (*korvelv1.SubscribeResponse, error) {
	response, err := s.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_Subscribe{Subscribe: request}})
	return response.GetSubscribe(), err
}

// CallDespiteStorageFailure is CallWithPriority for the idempotent requests of a report of theft. A device that a
// full disk has stopped sends request in a session of its own, and applies nothing of the reply.
func (s *Session) CallDespiteStorageFailure(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	response, err := s.CallWithPriority(ctx, request.CloneVT())
	if err == nil || !errors.Is(s.Err(), failure.ErrStorage) {
		return response, err
	}
	response, err = s.CallInNewSession(ctx, request)
	err = failure.Translate(err)
	s.saveLockout(err)
	return response, err
}

// CallInNewSession works after the device has stopped.
func (s *Session) CallInNewSession(ctx context.Context, request *korvelv1.Request) (*korvelv1.Response, error) {
	s.lifecycleMutex.Lock()
	separate := s.config.Client.OpenSession(s.User(), s.key, transport.Handler{ClientVersion: korvelv1.ClientVersion})
	s.lifecycleMutex.Unlock()
	defer separate.Close()
	return separate.Call(transport.WithPriority(ctx), request)
}

type conflictKey struct{}

// WithConflict returns a context whose requests have FollowsConflict set.
func WithConflict(ctx context.Context) context.Context {
	return context.WithValue(ctx, conflictKey{}, true)
}

// WithRetryPriority marks an attempt that may hold a commit lease, for which other members wait.
func WithRetryPriority(ctx context.Context) context.Context {
	return transport.WithPriority(cpulimit.WithPriority(ctx, cpulimit.PriorityRetry))
}

// WithUrgency marks a commit for which another user waits. Without a dequeue callback the transport would
// treat it as an upload, and send it after every queued refresh.
func WithUrgency(ctx context.Context) context.Context {
	return transport.WithDequeueCallback(WithRetryPriority(ctx), func() {})
}

// maxRoundTrip is assumed until a call has been faster.
const maxRoundTrip = 5 * time.Second

// GetRoundTrip returns the duration of the connection's fastest call.
func (s *Session) GetRoundTrip() time.Duration {
	if c := s.connection.Load(); c != nil {
		return time.Duration(c.minCallTime.Load())
	}
	return maxRoundTrip
}

// GetRoundTripMs returns CommitRequest.round_trip_ms, which is positive.
func (s *Session) GetRoundTripMs() uint32 { return uint32(s.GetRoundTrip().Milliseconds()) + 1 }
