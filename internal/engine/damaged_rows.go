package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/internal/engine/groupstate"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
	"korvel.example/korvel/internal/engine/session"
	"korvel.example/korvel/internal/engine/storepb"
)

// A damaged row costs only what it held, and a loss of records is a gap (P7). Only store.ErrCorrupt means damage:
// another failure may be temporary, and deletes nothing. See journal/bugs/damaged-row.md.

// loadRows reads what Open needs beside the account's row, and replaces the damaged rows among those.
func (d *Device) loadRows(source store.Store) error {
	rows := &persist.IntactRows{Store: source}
	err := cmp.Or(d.account.Load(rows), d.loadGroups(rows), d.session.LoadReceipts(rows))
	invalidKeys, inboxErr := d.inbox.Load(source)
	damagedKeys := append(rows.DamagedKeys, invalidKeys...)
	if err = cmp.Or(err, inboxErr); err != nil || len(damagedKeys) == 0 {
		return err
	}
	var deletedKeys []string
	hasDamagedProgress := false
	for _, key := range damagedKeys {
		d.config.Logger.Warn("a row of the store is damaged", "key", key)
		switch {
		case strings.HasPrefix(key, persist.ProgressPrefix):
			hasDamagedProgress = true
			if id, err := api.ParseGroupID(strings.TrimPrefix(key, persist.ProgressPrefix)); err == nil && d.hasStateRow(id) {
				continue // restoreProgress overwrites it.
			}

		case strings.HasPrefix(key, persist.InboxPrefix):
			d.inbox.Publish(nil, []inbox.Event{{Kind: inbox.EventGap}})
		}
		deletedKeys = append(deletedKeys, key)
	}
	if hasDamagedProgress {
		if err := store.ScanKeys(source, persist.StatePrefix, d.restoreProgress); err != nil {
			return err
		}
	}
	d.account.DiscardDamagedRows(deletedKeys)
	return nil
}

func (d *Device) hasStateRow(id api.GroupID) bool {
	value, err := d.writer.Find(persist.StatePrefix + id.String())
	return value != nil || err != nil
}

// restoreProgress gives the group of stateKey the copy of its progress in that row, unless it has a progress.
func (d *Device) restoreProgress(stateKey string) error {
	id, err := api.ParseGroupID(strings.TrimPrefix(stateKey, persist.StatePrefix))
	if err != nil || !d.getOrAddGroup(id).getView().IsNew() {
		return nil
	}
	g, stored := d.findGroup(id), &storepb.GroupState{}
	g.handleEvent(groupstate.Loaded{})
	value, err := d.writer.FindIntact(stateKey)
	if err := cmp.Or(err, stored.UnmarshalVT(value)); err != nil {
		return err
	} else if stored.Progress != nil {
		g.adoptStoredProgress(stored.Progress)
		d.writer.Enqueue([]store.Change{encodeProgress(id, g.getView().Progress)})
		return nil
	}
	// Release 0.3.0 wrote no copy. Without the cursor, the gap starts at the first record.
	if err := g.loadState(); err != nil && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return g.update(func(t *transaction) error {
		if t.mls != nil {
			t.Epoch = t.mls.Epoch() // The device must not follow an earlier join again.
		}
		return t.discardStoredState()
	})
}

// ensureLoaded loads the secrets of an active group. If they are damaged, the group resyncs. The caller holds
// secrets.mutex.
func (g *group) ensureLoaded() (err error) {
	if g.getView().IsActive() && g.secrets.mls == nil {
		err = cmp.Or(g.loadState(), g.loadReportedEvictions())
	}
	if errors.Is(err, store.ErrCorrupt) || g.hasDamagedTree() {
		err = g.discardDamagedState()
	}
	if err != nil {
		return fmt.Errorf("%w: loading group %s: %w", failure.ErrStorage, g.id, err)
	}
	return nil
}

// hasDamagedTree reports that a chunk, which loads on demand, was damaged. The caller holds secrets.mutex.
func (g *group) hasDamagedTree() bool {
	return g.secrets.tree != nil && g.secrets.tree.reader.isDamaged.Load()
}

// discardDamagedState makes the group resync. The caller holds secrets.mutex.
func (g *group) discardDamagedState() error {
	g.device.config.Logger.Warn("the stored state of a group is damaged", "group", g.id)
	t := &transaction{group: g, Progress: g.getView().Progress}
	err := t.discardStoredState()
	if err == nil {
		err = t.commit()
	}
	// schedule may need the secrets.
	g.device.session.ScheduleTask(&session.Task{}, func(context.Context) error { g.schedule(); return nil })
	return err
}

// discardStoredState is loseSecrets for a state that may not describe the rows of its tree.
func (t *transaction) discardStoredState() error {
	for _, prefix := range []string{persist.ChunkPrefix, persist.DeltaPrefix} {
		err := t.group.device.writer.ScanKeys(prefix+t.group.id.String(), func(key string) error {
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
