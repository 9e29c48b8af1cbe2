package group

import (
	"encoding/binary"

	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// ID identifies a group.
type ID [korvelv1.GroupIDBytes]byte

// ParseID checks the length of a group ID.
func ParseID(groupID []byte) (ID, error) {
	if len(groupID) != korvelv1.GroupIDBytes {
		return ID{}, newInvalidError("group_id has %d bytes, expected %d", len(groupID), korvelv1.GroupIDBytes)
	}
	return ID(groupID), nil
}

// table is the first byte of a key. Its high four bits are the format version.
type table byte

const (
	countersTable table = 0x10 + iota // no key
	outboxTable                       // account shard, outbox ID
	expiryTable                       // clock, group
	groupTable                        // group
	barTable                          // group, attempt hash
	removalTable                      // group, user
	memberTable                       // group, user
	epochTable                        // group, epoch
	treeTable                         // group, epoch
	welcomeTable                      // group, epoch
	recordTable                       // group, sequence
)

func (t table) appendPrefix(dst []byte, id ID) []byte {
	return append(append(dst, byte(t)), id[:]...)
}

func (t table) buildPrefix(id ID) []byte { return t.appendPrefix(make([]byte, 0, 64), id) }

func (t table) buildNumberKey(id ID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(t.buildPrefix(id), number)
}

func (t table) buildNameKey(id ID, name string) []byte { return append(t.buildPrefix(id), name...) }

func parseKeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func buildCountersKey() []byte { return []byte{byte(countersTable)} }

func buildOutboxKey(accountShard uint32, outboxID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{byte(outboxTable)}, accountShard), outboxID)
}

func buildExpiryKey(clock uint32, id ID) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(expiryTable)}, clock), id[:]...)
}
