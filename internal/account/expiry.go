package account

import (
	"bytes"
	"encoding/binary"

	"korvel.example/korvel/internal/account/accountpb"
	"korvel.example/korvel/internal/shard"
)

// maxRowsPerExpiry bounds the work of one ExpireRows command.
const maxRowsPerExpiry = 1024

func buildExpiryKey(unixMs int64) []byte { return tableExpiry.buildKey(encodeUint64(uint64(unixMs))) }

func (e *editor) scheduleExpiry(unixMs int64, expiry *accountpb.Expiry) {
	expiry.User = e.user
	value := encodeRow(expiry)
	e.store.Set(append(buildExpiryKey(unixMs), computeDigest(value)[:16]...), value)
}

// HasExpiredRows reports whether an ExpireRows command at unixMs would have an effect.
func HasExpiredRows(reader shard.Reader, unixMs int64) (found bool) {
	reader.Scan(buildExpiryKey(0), buildExpiryKey(unixMs), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func (t *transaction) expireRows() {
	var keys [][]byte
	var expiries []*accountpb.Expiry
	rowCount := 0
	t.store.Scan(buildExpiryKey(0), buildExpiryKey(t.unixMs), func(key, value []byte) bool {
		expiry := decodeRow[accountpb.Expiry](value)
		keys, expiries = append(keys, bytes.Clone(key)), append(expiries, expiry)
		rowCount += 1 + len(expiry.KeyPackageRefs)
		return rowCount < maxRowsPerExpiry
	})
	for index, expiry := range expiries {
		t.store.Delete(keys[index])
		switch e := t.editAccount(expiry.User); {
		case expiry.LinkingKey != nil:
			e.cancelLinkRequest(expiry.LinkingKey)
		case expiry.WelcomedKey != nil:
			e.deleteRow(tableLink, expiry.WelcomedKey)
		case expiry.Tombstone != nil:
			e.deleteTombstone(expiry.Tombstone)
		default:
			e.deleteExpiredKeyPackages(expiry.KeyPackageRefs, int64(binary.BigEndian.Uint64(keys[index][1:])))
		}
	}
}
