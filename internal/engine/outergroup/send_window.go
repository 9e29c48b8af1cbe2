package outergroup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// A message key is unused if a sibling has passed its generation and the applied log has no message
// with it. The own ratchet retains exactly those keys, durably. When a receiver reaches a message,
// it has had to skip at most the keys that were unused at its encryption. Bounding them therefore
// bounds every receiver's forward distance and retained keys, in any order of arrival (P7).
const (
	// maxConcurrentSends bounds the messages of one group in flight. Further calls wait unencrypted.
	maxConcurrentSends = 512
	maxUnusedKeys      = mls.MaxRetainedKeys - 64
	// Above maxUnusedKeysAfterSync, abandoned sends have left too few keys, and only a commit frees them.
	maxUnusedKeysAfterSync = (maxConcurrentSends + maxUnusedKeys) / 2
)

// sendWindow is what the running sends and commits of one group share.
type sendWindow struct {
	slots *semaphore.Weighted
	// turn is held to encrypt, and for a sync or commit that the other calls would repeat.
	turn *semaphore.Weighted
	// commitTurn serialises commits in the order of their calls. Refreshes, repairs and edits do not wait for it.
	commitTurn *semaphore.Weighted
	// edits maps a nonce to the *Edit of each call that holds one of editSlots.
	edits     sync.Map
	editSlots *semaphore.Weighted
	// unsealMutex lets one sender at a time wait for a seal's end. unsealCount counts the replies that reported one.
	unsealMutex concurrency.ContextMutex
	unsealCount atomic.Uint64
	deposits    senderDeposits
	// lastSendDuration is that of the latest send request, in nanoseconds.
	lastSendDuration atomic.Int64
	// sealWaitStarts has a *time.Time as the key for each sender in awaitUnseal.
	sealWaitStarts sync.Map
	leafUpdates    leafUpdates
	// resyncMutex is held for one external commit, and guards the conflict of the previous one.
	resyncMutex    concurrency.ContextMutex
	resyncConflict *korvelv1.Conflict
	// startedSyncs numbers the syncs. completedSync is guarded by turn.
	startedSyncs  atomic.Uint64
	completedSync uint64
	// callCount and removals, the batch that further calls may join, are guarded by the group's windowMutex.
	callCount int
	removals  *removalBatch
}

func (g *Group) openSendWindow() *sendWindow {
	g.windowMutex.Lock()
	defer g.windowMutex.Unlock()
	if g.sendWindow == nil {
		g.sendWindow = &sendWindow{
			slots: semaphore.NewWeighted(maxConcurrentSends), turn: semaphore.NewWeighted(1), commitTurn: semaphore.NewWeighted(1),
			editSlots: semaphore.NewWeighted(maxConcurrentEdits),
		}
	}
	g.sendWindow.callCount++
	return g.sendWindow
}

func (g *Group) closeSendWindow() {
	g.windowMutex.Lock()
	defer g.windowMutex.Unlock()
	g.sendWindow.callCount--
	if g.sendWindow.callCount == 0 {
		g.sendWindow = nil
	}
}

// syncGroup is group.sync, shared between concurrent calls.
func (m *outgoingMessage) syncGroup(ctx context.Context) error {
	w := m.window
	earlierSyncs := w.startedSyncs.Load()
	if w.turn.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer w.turn.Release(1)
	if w.completedSync > earlierSyncs {
		return nil
	}
	number := w.startedSyncs.Add(1)
	err := m.group.syncLog(ctx)
	if err == nil || errors.Is(err, failure.ErrNotMember) { // The other calls then find the group inactive.
		w.completedSync = number
	}
	return err
}
