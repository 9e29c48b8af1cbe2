package replica

import (
	"cmp"
	"errors"
	"fmt"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/storepb"
)

// RestoreProgress replaces a damaged row of the progress by its copy in the row of the state.
func (r *Replica) RestoreProgress() error {
	stored := &storepb.GroupState{}
	r.HandleEvent(groupstate.Loaded{})
	value, err := r.pool.writer.FindIntact(persist.StatePrefix + r.ID.String())
	if err := cmp.Or(err, stored.UnmarshalVT(value)); err != nil {
		return err
	} else if stored.Progress != nil {
		r.AdoptStoredProgress(stored.Progress)
		r.pool.writer.Enqueue([]store.Change{encodeProgress(r.ID, r.GetView().Progress)})
		return nil
	}
	// Release 0.3.0 wrote no copy. Without the cursor, the gap starts at the first record.
	if err := r.loadState(); err != nil && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return r.Update(func(t *Transaction) error {
		if t.mls != nil {
			t.Epoch = t.mls.Epoch() // The device must not follow an earlier join again.
		}
		return t.discardStoredState()
	})
}

// ensureLoaded loads the secrets of an active group. If they are damaged, the group resyncs. The caller holds
// secrets.mutex.
func (r *Replica) ensureLoaded() (err error) {
	if r.GetView().IsActive() && r.secrets.mls == nil {
		err = cmp.Or(r.loadState(), r.loadReportedEvictions())
	}
	if errors.Is(err, store.ErrCorrupt) || r.hasDamagedTree() {
		err = r.discardDamagedState()
	}
	if err != nil {
		return fmt.Errorf("%w: loading group %s: %w", failure.ErrStorage, r.ID, err)
	}
	return nil
}

// hasDamagedTree reports that a chunk, which loads on demand, was damaged. The caller holds secrets.mutex.
func (r *Replica) hasDamagedTree() bool {
	return r.secrets.tree != nil && r.secrets.tree.reader.isDamaged.Load()
}

// discardDamagedState makes the group resync. The caller holds secrets.mutex.
func (r *Replica) discardDamagedState() error {
	r.pool.config.Logger.Warn("the stored state of a group is damaged", "group", r.ID)
	t := &Transaction{replica: r, Progress: r.GetView().Progress}
	err := t.discardStoredState()
	if err == nil {
		err = t.commit()
	}
	r.owner.HandleDiscardedState()
	return err
}

// discardStoredState is loseSecrets for a state that may not describe the rows of its tree.
func (t *Transaction) discardStoredState() error {
	for _, prefix := range []string{persist.ChunkPrefix, persist.DeltaPrefix} {
		err := t.replica.pool.writer.ScanKeys(prefix+t.replica.ID.String(), func(key string) error {
			t.removalChanges = append(t.removalChanges, store.Change{Key: key})
			return nil
		})
		if err != nil {
			return fmt.Errorf("%w: %w", failure.ErrStorage, err)
		}
	}
	t.loseSecrets(0)
	return nil
}
