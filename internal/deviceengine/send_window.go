package deviceengine

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"korvel.example/korvel/mls"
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
	// commitTurn serialises commits in the order of their calls. Refreshes and repairs do not wait for it.
	commitTurn *semaphore.Weighted
	// startedSyncs numbers the syncs. completedSync is guarded by turn.
	startedSyncs  atomic.Uint64
	completedSync uint64
	// callCount is guarded by the group's mutex.
	callCount int
}

func (g *group) openSendWindow() *sendWindow {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.sendWindow == nil {
		g.sendWindow = &sendWindow{
			slots: semaphore.NewWeighted(maxConcurrentSends), turn: semaphore.NewWeighted(1), commitTurn: semaphore.NewWeighted(1),
		}
	}
	g.sendWindow.callCount++
	return g.sendWindow
}

func (g *group) closeSendWindow() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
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
	err := m.group.sync(ctx)
	if err == nil {
		w.completedSync = number
	}
	return err
}
