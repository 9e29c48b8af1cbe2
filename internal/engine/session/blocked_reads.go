package session

import (
	"context"
	"errors"
	"sync"

	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// blockedReads tracks the calls that wait for a segment which no node can read. That may take until the segment
// expires, so a refresh resyncs instead (P3). The zero value is ready for use.
type blockedReads struct {
	// mutex precedes no other lock.
	mutex      sync.Mutex
	callCounts map[api.GroupID]int
	// cancels holds the download of each group's refresh.
	cancels map[api.GroupID]*context.CancelCauseFunc
}

// observeCall returns the context for one call about group id, and a function to run when that call has returned.
func (b *blockedReads) observeCall(ctx context.Context, id api.GroupID) (_ context.Context, finishCall func()) {
	isBlocked := false
	ctx = transport.WithRetryCallback(ctx, func(refusal *korvelv1.Error) {
		if refusal.IsSegmentUnavailable && !isBlocked {
			isBlocked = true
			b.addCalls(id, 1)
		}
	})
	return ctx, func() {
		if isBlocked {
			b.addCalls(id, -1)
		}
	}
}

func (b *blockedReads) addCalls(id api.GroupID, delta int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.callCounts == nil {
		b.callCounts = map[api.GroupID]int{}
	}
	b.callCounts[id] += delta
	if b.callCounts[id] == 0 {
		delete(b.callCounts, id)
	} else if cancel := b.cancels[id]; cancel != nil {
		(*cancel)(failure.ErrLargeBacklog)
	}
}

// RunDownload ends download with ErrLargeBacklog if a call about group id is blocked. That need not be a call
// of download, which may be waiting for the group's logMutex.
func (s *Session) RunDownload(ctx context.Context, id api.GroupID, download func(context.Context) error) error {
	b := &s.blockedReads
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	b.mutex.Lock()
	if b.cancels == nil {
		b.cancels = map[api.GroupID]*context.CancelCauseFunc{}
	}
	b.cancels[id] = &cancel
	b.mutex.Unlock()
	b.addCalls(id, 0)

	err := download(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.cancels[id] == &cancel { // Otherwise an attempt of a later connection has replaced it.
		delete(b.cancels, id)
	}
	if err != nil && errors.Is(context.Cause(ctx), failure.ErrLargeBacklog) {
		return failure.ErrLargeBacklog
	}
	return err
}
