package sibling

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/platform/backoff"
	"korvel.example/korvel/internal/sim/observe"
)

// Resources limits what a sibling takes of the machine that it shares.
type Resources struct {
	// CoreCount replaces Config.CoreCount.
	CoreCount int
	// InboxDelay follows each pass over the inbox, and so limits the rate of the store's writes.
	InboxDelay time.Duration
	// BuffersWrites keeps those writes in memory. The process must not be killed meanwhile.
	BuffersWrites bool
}

// SetResources applies resources to the process.
func (s *Service) SetResources(resources Resources, _ *bool) error {
	runtime.GOMAXPROCS(resources.CoreCount)
	s.inboxDelay.Store(int64(resources.InboxDelay))
	return s.store.setBuffering(resources.BuffersWrites)
}

// delayedInbox sleeps after each acknowledgement, unless ctx has ended.
type delayedInbox struct {
	observe.Inbox
	ctx   context.Context
	delay *atomic.Int64
}

func (i delayedInbox) Acknowledge(events ...engine.Event) error {
	err := i.Inbox.Acknowledge(events...)
	_ = backoff.Sleep(i.ctx, time.Duration(i.delay.Load()))
	return err
}
