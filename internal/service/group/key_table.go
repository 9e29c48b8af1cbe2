package group

import (
	"bytes"
	"encoding/binary"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// keyTable holds the korvelv1.KeyTable of a record. Its key is the record's sequence and a recipient, and its value the
// entry. The row with no recipient holds the group's epoch after the record. The rows are not archived.
const keyTable table = 0x60

// maxKeyTableEntryBytes is the size of an HPKECiphertext of one secret.
const maxKeyTableEntryBytes = 82

func buildKeyTableKey(id ID, sequence uint64, recipient []byte) []byte {
	return append(keyTable.buildNumberKey(id, sequence), recipient...)
}

// checkKeyTable requires recipients of recipientBytes each.
func checkKeyTable(entries *korvelv1.KeyTable, recipientBytes int) error {
	count := len(entries.Recipients)
	if count > korvelv1.MaxKeyTableEntries {
		return korvelv1.Errorf(korvelv1.Error_TOO_LARGE, "key_table has %d recipients, the limit is %d", count, korvelv1.MaxKeyTableEntries)
	} else if count == 0 || len(entries.Entries) != count {
		return newInvalidError("key_table has %d recipients and %d entries, expected equal numbers above zero", count, len(entries.Entries))
	}
	for index, recipient := range entries.Recipients {
		switch entryBytes := len(entries.Entries[index]); {
		case len(recipient) != recipientBytes:
			return newInvalidError("recipient %d of key_table has %d bytes, expected %d", index, len(recipient), recipientBytes)
		case index > 0 && bytes.Compare(entries.Recipients[index-1], recipient) >= 0:
			return newInvalidError("recipient %d of key_table is not above its predecessor", index)
		case entryBytes == 0 || entryBytes > maxKeyTableEntryBytes:
			return newInvalidError("entry %d of key_table has %d bytes, expected 1 to %d", index, entryBytes, maxKeyTableEntryBytes)
		}
	}
	return nil
}

// saveKeyTable stores entries beside the group's latest record, for as long as that. The caller saves group.
func (t *transaction) saveKeyTable(group *groupState, entries *korvelv1.KeyTable) {
	t.store.Set(buildKeyTableKey(group.id, group.head, nil), binary.BigEndian.AppendUint64(nil, group.Epoch))
	for index, recipient := range entries.Recipients {
		t.store.Set(buildKeyTableKey(group.id, group.head, recipient), entries.Entries[index])
	}
	group.LastKeyTableSequence = group.head
	// The value is the end of the keys to delete.
	t.store.Set(buildExpiryKey(t.loadCounters().Clock, group.id, keyTable), buildKeyTableKey(group.id, group.head+1, nil))
}

// keyTablePosition is the record of a key table, and the group's epoch after it. The zero value is no table.
type keyTablePosition struct{ sequence, epoch uint64 }

// findNextKeyTable returns the first table after afterSequence.
func (v *View) findNextKeyTable(id ID, afterSequence uint64) (next keyTablePosition) {
	v.reader.Scan(buildKeyTableKey(id, afterSequence+1, nil), (keyTable + 1).buildPrefix(id), func(key, value []byte) bool {
		next = keyTablePosition{parseKeyNumber(key), binary.BigEndian.Uint64(value)}
		return false
	})
	return next
}

// findPreviousKeyTable returns the last table before beforeSequence.
func (v *View) findPreviousKeyTable(id ID, beforeSequence uint64) keyTablePosition {
	prefix := keyTable.buildPrefix(id)
	key := v.reader.FindLastKey(prefix, buildKeyTableKey(id, beforeSequence, nil))
	if key == nil {
		return keyTablePosition{}
	}
	return v.findNextKeyTable(id, binary.BigEndian.Uint64(key[len(prefix):])-1)
}

// getKeyTableEntry returns nil if the table at sequence lacks recipient.
func (v *View) getKeyTableEntry(id ID, sequence uint64, recipient []byte) []byte {
	entry, _ := v.reader.Get(buildKeyTableKey(id, sequence, recipient))
	return bytes.Clone(entry)
}

// scanKeyTableRecipients visits the recipients of the tables from firstSequence on, until visit returns false.
func (v *View) scanKeyTableRecipients(id ID, firstSequence uint64, visit func(recipient []byte) bool) {
	start := buildKeyTableKey(id, firstSequence, nil)
	v.reader.Scan(start, (keyTable + 1).buildPrefix(id), func(key, _ []byte) bool {
		return len(key) == len(start) || visit(key[len(start):])
	})
}
