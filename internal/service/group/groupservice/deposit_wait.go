package groupservice

import (
	"context"
	"errors"
	"sync"

	"korvel.example/korvel/internal/service/group"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A sender submits its message together with the deposit, since the next seal can come within a round trip. The
// message waits outside the Raft log, and is screened again after each deposit. See journal/pending-changes.md.

// depositWaiters wakes the messages that wait for a deposit.
type depositWaiters struct {
	mutex    sync.Mutex
	channels map[group.ID]map[chan struct{}]bool
}

// addWaiter returns a channel that gets a value after each wakeAll, until removeWaiter is called.
func (w *depositWaiters) addWaiter(id group.ID) (_ <-chan struct{}, removeWaiter func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.channels == nil {
		w.channels = map[group.ID]map[chan struct{}]bool{}
	}
	if w.channels[id] == nil {
		w.channels[id] = map[chan struct{}]bool{}
	}
	channel := make(chan struct{}, 1)
	w.channels[id][channel] = true
	return channel, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if delete(w.channels[id], channel); len(w.channels[id]) == 0 {
			delete(w.channels, id)
		}
	}
}

func (w *depositWaiters) wakeAll(id group.ID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for channel := range w.channels[id] {
		select {
		case channel <- struct{}{}:
		default:
		}
	}
}

// screenAfterDeposit is screenInStore, but delays ESCROW_REQUIRED for c.depositVersion by up to maxWaitTime.
func (c *messageCall) screenAfterDeposit() (group.Screening, error) {
	if c.depositVersion == 0 {
		return c.screenInStore()
	}
	deposited, removeWaiter := c.depositWaiters.addWaiter(c.id)
	defer removeWaiter()
	ctx, cancel := context.WithTimeout(c.ctx, maxWaitTime)
	defer cancel()
	for {
		screening, err := c.screenInStore()
		refusal, _ := errors.AsType[*korvelv1.Error](err)
		if refusal.GetEscrowRecipients().GetVersion() != c.depositVersion || ctx.Err() != nil {
			return screening, err
		}
		select {
		case <-deposited:
		case <-ctx.Done():
		}
	}
}
