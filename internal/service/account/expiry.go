package account

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
)

// maxRowsPerExpiry bounds the work of one ExpireRows command.
const maxRowsPerExpiry = 1024

func buildExpiryKey(clockMs int64) []byte { return tableExpiry.buildKey(encodeUint64(uint64(clockMs))) }

// getRetentionClock returns the time by which rows expire. Leaders advance it by the time that they measure, so
// no wall clock can expire a row early.
func (t *transaction) getRetentionClock() int64 {
	return cmp.Or(GetShardState(t.store).RetentionClockMs, t.unixMs)
}

// scheduleExpiry applies expiry once the retention clock has advanced by the time from the command until unixMs.
func (e *editor) scheduleExpiry(unixMs int64, expiry *accountpb.Expiry) {
	clockMs := e.getRetentionClock() + unixMs - e.unixMs
	if len(expiry.KeyPackageRefs) > 0 && clockMs != unixMs {
		expiry.KeyPackageUnixMs = unixMs
	}
	expiry.User = e.user
	value := encodeRow(expiry)
	e.store.Set(append(buildExpiryKey(max(clockMs, 0)), computeDigest(value)[:16]...), value)
}

// HasExpiredRows reports whether an ExpireRows command with clockMs would delete a row.
func HasExpiredRows(reader shard.Reader, clockMs int64) (found bool) {
	reader.Scan(buildExpiryKey(0), buildExpiryKey(clockMs), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

func (t *transaction) expireRows(command *accountpb.ExpireRows) {
	if command.RetentionClockMs > GetShardState(t.store).RetentionClockMs {
		t.editShardState().RetentionClockMs = command.RetentionClockMs
	}
	var keys [][]byte
	var expiries []*accountpb.Expiry
	rowCount := 0
	t.store.Scan(buildExpiryKey(0), buildExpiryKey(cmp.Or(command.RetentionClockMs, t.unixMs)), func(key, value []byte) bool {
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
		case expiry.SecretSequence != 0:
			e.deleteMissedSecrets(expiry.SecretSequence)
		case expiry.Tombstone != nil:
			e.deleteTombstone(expiry.Tombstone)
		default:
			unixMs := cmp.Or(expiry.KeyPackageUnixMs, int64(binary.BigEndian.Uint64(keys[index][1:])))
			e.deleteExpiredKeyPackages(expiry.KeyPackageRefs, unixMs)
		}
	}
}
