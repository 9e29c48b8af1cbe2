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

// keyspace is the first byte of a key. Its high four bits are the format version.
type keyspace byte

const (
	countersKeyspace keyspace = 0x10 + iota // no key
	outboxKeyspace                          // outbox ID
	expiryKeyspace                          // clock, group, table
	groupKeyspace                           // group, table, the table's key
	minimumKeyspace                         // user
)

// table follows the group in a key, so that the rows of a small group share a storage block.
type table byte

const (
	groupTable         table = iota // no key
	fenceTable                      // attempt hash
	removalTable                    // user
	memberTable                     // user
	epochTable                      // epoch
	treeTable                       // epoch
	welcomeTable                    // epoch, part
	recordTable                     // sequence
	staleLeafTable                  // user
	escrowUserTable                 // user
	escrowTable                     // epoch
	memberHistoryTable              // sequence, user
)

func (t table) appendPrefix(dst []byte, id ID) []byte {
	return append(append(append(dst, byte(groupKeyspace)), id[:]...), byte(t))
}

func (t table) buildPrefix(id ID) []byte { return t.appendPrefix(make([]byte, 0, 64), id) }

func (t table) buildNumberKey(id ID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(t.buildPrefix(id), number)
}

func (t table) buildNameKey(id ID, name string) []byte { return append(t.buildPrefix(id), name...) }

func parseKeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func buildCountersKey() []byte { return []byte{byte(countersKeyspace)} }

func buildMinimumKey(user string) []byte { return append([]byte{byte(minimumKeyspace)}, user...) }

func buildOutboxKey(outboxID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(outboxKeyspace)}, outboxID)
}

func buildExpiryKey(clock uint32, id ID, expiring table) []byte {
	return append(append(binary.BigEndian.AppendUint32([]byte{byte(expiryKeyspace)}, clock), id[:]...), byte(expiring))
}

func parseExpiryKey(key []byte) (_ ID, expiring table) {
	return ID(key[len(key)-1-len(ID{}):]), table(key[len(key)-1])
}
