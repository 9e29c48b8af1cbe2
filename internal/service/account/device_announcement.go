package account

import (
	"encoding/binary"

	"korvel.example/korvel/internal/cluster/shard"
)

// A group that has evicted the user, or may do so, encrypts deposits to the device keys of its latest seal. So a new
// device is announced by another seal, and a row records that until every such group has confirmed it (P7).

// NeedsAnnouncement reports that c has activated a device whose key some group needs.
func (c *Change) NeedsAnnouncement() bool {
	return c.HasNewDevice && (IsPending(c.Account) || c.Account.EvictedGroupCount > 0)
}

func (e *editor) saveAnnouncement() {
	if e.change.NeedsAnnouncement() && e.store.GetCommandVersion() >= shard.Version3 {
		e.store.Set(tableAnnouncement.buildKey([]byte(e.user)), encodeUint64(e.HeadSequence))
	}
}

// confirmAnnouncement follows the seals that had the account's devices at headSequence.
func (t *transaction) confirmAnnouncement(user string, headSequence uint64) {
	key := tableAnnouncement.buildKey([]byte(user))
	if value, found := t.store.Get(key); found && binary.BigEndian.Uint64(value) <= headSequence {
		t.store.Delete(key)
	}
}

// ListUnannouncedUsers returns the users whose newest device some group may not know.
func ListUnannouncedUsers(reader shard.Reader) []string { return listUsers(reader, tableAnnouncement) }
