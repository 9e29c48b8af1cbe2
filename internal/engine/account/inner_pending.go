package account

import (
	"context"
	"encoding/hex"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/protocol/wrap"
	"korvel.example/korvel/virtualclient"
)

// An inner commit uses fresh randomness, so its result is stored before it is sent. That write goes
// ahead of the write queue, and its deletion goes through the queue, after the state that replaces it.

func formatPendingKey(commit []byte) string {
	return persist.PendingPrefix + hex.EncodeToString(wrap.ComputeDigest(commit))
}

// addPending starts storing transition, an own inner commit. The caller holds the mutex.
func (a *Account) addPending(transition *virtualclient.Transition) error {
	pending := &virtualclient.Transition{Inner: transition.Inner, Epoch: transition.Epoch}
	key := formatPendingKey(transition.Commit.Marshal())
	if a.pending[key] = pending; a.writer == nil {
		return nil
	}
	value, err := pending.Marshal()
	if err == nil {
		a.pendingWrite = a.writer.WriteAhead(store.Change{Key: key, Value: value})
	}
	return err
}

// waitForPending waits until the latest result of addPending is durable.
func (a *Account) waitForPending(ctx context.Context) error {
	return readLocked(a, func() *persist.Batch { return a.pendingWrite }).Wait(ctx)
}

// dropObsoletePending returns the deletions of the commits whose epoch has ended.
func (a *Account) dropObsoletePending() (deletions []store.Change) {
	if a.mayRollBackInnerGroup() {
		return nil // The resync that is pending has a lower epoch than the lost one.
	}
	for key, pending := range a.pending {
		if pending.Inner.Group().Epoch() <= a.inner.Group().Epoch() {
			delete(a.pending, key)
			deletions = append(deletions, store.Change{Key: key})
		}
	}
	return deletions
}

func (a *Account) loadPending(key string, value []byte) (err error) {
	a.pending[key], err = virtualclient.ParseTransition(value)
	return err
}
