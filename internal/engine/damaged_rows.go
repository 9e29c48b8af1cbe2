package engine

import (
	"cmp"
	"strings"

	"korvel.example/korvel/device/store"
	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/inbox"
	"korvel.example/korvel/internal/engine/persist"
)

// A damaged row costs only what it held, and a loss of records is a gap (P7). Only store.ErrCorrupt means damage:
// another failure may be temporary, and deletes nothing. See journal/bugs/damaged-row.md.
//
// Each kind of damaged row has this effect:
//
//   - A group's secrets or tree: the group resyncs. The records since its cursor are a gap.
//   - A group's cursor: none, since the secrets have a copy. If they are damaged too, or 0.3.0 wrote them last, the
//     group resyncs and the gap starts at sequence 1.
//   - An event in the inbox: Receive returns an EventGap with a zero Group instead.
//   - A derivation epoch: the device resyncs in the inner group, like a restored store.
//   - A membership, a receipt or a verified eviction: it is read from the service again.
//   - A remembered removal: this device cannot repeat it after a restore.
//   - An idempotency key: SendWithKey with that key returns ErrStorage.
//   - The account, which holds the device's key: none, since it has a copy. If that is damaged too, or 0.3.0 wrote the
//     row last, Open returns ErrStorage. Link a new device and revoke this one.

// loadRows reads what Open needs beside the account's row, and replaces the damaged rows among those.
func (d *Device) loadRows(source store.Store) error {
	rows := &persist.IntactRows{Store: source}
	err := cmp.Or(d.account.Load(rows), d.groups.Load(rows), d.session.LoadReceipts(rows), d.safetyNumbers.Load(rows))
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
				continue // RestoreProgress overwrites it.
			}

		case strings.HasPrefix(key, persist.InboxPrefix):
			d.inbox.Publish(nil, []inbox.Event{{Kind: inbox.EventGap}})
		}
		deletedKeys = append(deletedKeys, key)
	}
	if hasDamagedProgress {
		if err := store.ScanKeys(source, persist.StatePrefix, d.groups.RestoreGroupProgress); err != nil {
			return err
		}
	}
	d.account.DiscardDamagedRows(deletedKeys)
	return nil
}

func (d *Device) hasStateRow(id GroupID) bool {
	value, err := d.writer.Find(persist.StatePrefix + id.String())
	return value != nil || err != nil
}
