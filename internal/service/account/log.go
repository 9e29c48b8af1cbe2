package account

import (
	"crypto/sha256"
	"encoding/binary"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

// An account's log keeps its newest records within both limits. A device that is further behind resyncs, and
// then calls ReadMissedSecrets.
const (
	maxLogRecords = 4096
	maxLogBytes   = 64 << 20
)

// maxRevokedBytes bounds the bodies of each kind from revoked devices in one update. Further bodies
// are omitted, so a thief who fills the log cannot delay a returning sibling.
const maxRevokedBytes = 1 << 20

// computeDigest hashes the concatenation of parts, of which only the last may vary in length.
func computeDigest(parts ...[]byte) []byte {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(part)
	}
	return hash.Sum(nil)
}

func buildReceiptKey(user string, kind korvelv1.AccountRecord_Kind, body []byte) []byte {
	return tableReceipt.buildUserKey(user, computeDigest([]byte{byte(kind)}, body))
}

// findReceipt reports whether the log holds such a record, and sets the result's sequence if so.
func (e *editor) findReceipt(kind korvelv1.AccountRecord_Kind, body []byte) bool {
	value, found := e.store.Get(buildReceiptKey(e.user, kind, body))
	if found {
		e.result.Sequence = binary.BigEndian.Uint64(value)
	}
	return found
}

// appendRecord sets the record's sequence, sender and revocation count, and stores it.
func (e *editor) appendRecord(record *korvelv1.AccountRecord) *korvelv1.AccountRecord {
	if start := e.getRollbackStart(); e.HeadSequence < start {
		record.PreviousSequence = e.HeadSequence
		e.HeadSequence, e.SkippedSequenceCount = start-1, e.SkippedSequenceCount+start-1-e.HeadSequence
	}
	e.HeadSequence++
	record.Sequence, record.DeviceKey, record.RevocationCount = e.HeadSequence, e.caller.GetDeviceKey(), e.RevocationCount
	e.setRow(tableRecord, encodeUint64(record.Sequence), record)
	e.store.Set(buildReceiptKey(e.user, record.Kind, record.Body), encodeUint64(record.Sequence))
	e.LogBytes += uint64(len(record.Body))
	e.result.Sequence = record.Sequence
	e.markVisibleChange()
	e.trimLog()
	return record
}

func (e *editor) trimLog() {
	for e.HeadSequence-e.TrimmedSequence-e.SkippedSequenceCount > maxLogRecords || e.LogBytes > maxLogBytes {
		record := findRecordAfter(e.store, e.user, e.TrimmedSequence)
		if record == nil {
			return // Only after a storage failure, which discards the transaction.
		}
		if record.Kind == korvelv1.AccountRecord_KEY_PACKAGE_UPLOAD && e.store.GetCommandVersion() >= shard.Version4 {
			e.scheduleSecretExpiry(record.Sequence)
		} else {
			e.deleteRow(tableRecord, encodeUint64(record.Sequence))
		}
		e.recordCredential(record.Credential)
		e.store.Delete(buildReceiptKey(e.user, record.Kind, record.Body))
		e.TrimmedSequence, e.SkippedSequenceCount = record.Sequence, e.SkippedSequenceCount-(record.Sequence-1-e.TrimmedSequence)
		e.LogBytes -= uint64(len(record.Body))
	}
}

func getRecord(reader shard.Reader, user string, sequence uint64) *korvelv1.AccountRecord {
	return getRow[korvelv1.AccountRecord](reader, tableRecord.buildUserKey(user, encodeUint64(sequence)))
}

// findRecordAfter returns the record that follows sequence, which a restore may have skipped or lost.
func findRecordAfter(reader shard.Reader, user string, sequence uint64) *korvelv1.AccountRecord {
	next := getRecord(reader, user, sequence+1)
	if next == nil {
		scanRows(reader, tableRecord.buildUserKey(user, nil), encodeUint64(sequence+1), func(record *korvelv1.AccountRecord) bool {
			next = record
			return false
		})
	}
	return next
}

// BuildHead returns the AccountUpdate for a device whose cursors are current. account may be nil.
func BuildHead(account *accountpb.Account, unixMs int64) *korvelv1.AccountUpdate {
	return &korvelv1.AccountUpdate{
		HeadSequence:           account.GetHeadSequence(),
		AfterMembershipVersion: account.GetMembershipVersion(),
		MembershipVersion:      account.GetMembershipVersion(),
		RevocationCount:        account.GetRevocationCount(),
		Revocations:            listStatuses(account),
		KeyPackageCount:        uint32(account.GetPoolEnd() - account.GetPoolStart()),
		HasLastResort:          hasCurrentLastResort(account, unixMs),
		IsLastResortShortLived: isLastResortShortLived(account),
	}
}

// BuildReceipt returns the reply to a write: the account's head and the record at sequence, if the
// log has it. Its membership range is empty.
func BuildReceipt(reader shard.Reader, user string, sequence uint64, unixMs int64) *korvelv1.AccountUpdate {
	account := GetAccount(reader, user)
	update := BuildHead(account, unixMs)
	update.CatchUpKeys = listCatchUpKeys(reader, user, account)
	if record := getRecord(reader, user, sequence); record != nil {
		update.Records = []*korvelv1.AccountRecord{record}
	}
	return update
}

// BuildUpdate returns the changes after cursors. It stops after the element that reaches maxBytes,
// which applies to the records and to the memberships separately.
func BuildUpdate(
	reader shard.Reader, user string, cursors *korvelv1.SyncAccountRequest, maxBytes int, unixMs int64,
) *korvelv1.AccountUpdate {
	account := GetAccount(reader, user)
	update := BuildHead(account, unixMs)

	sequence, byteCount := max(cursors.GetAfterSequence(), account.GetTrimmedSequence()), 0
	revokedBytes := map[korvelv1.AccountRecord_Kind]int{}
	for sequence < update.HeadSequence && byteCount < maxBytes {
		record := findRecordAfter(reader, user, sequence)
		if record == nil {
			break // Only after a storage failure, which fails the read.
		}
		update.Records, sequence = append(update.Records, record), record.Sequence
		if len(record.GetDeviceKey()) == 0 || containsKey(account.ActiveKeys, record.DeviceKey) {
			byteCount += record.SizeVT()
		} else if total := revokedBytes[record.Kind] + len(record.Body); total <= maxRevokedBytes {
			revokedBytes[record.Kind] = total
		} else {
			record.Body = nil
		}
	}
	update.HasMore = sequence < update.HeadSequence
	if len(update.Records) > 0 {
		update.CatchUpKeys = listCatchUpKeys(reader, user, account)
	}

	if version := cursors.GetAfterMembershipVersion(); version < update.MembershipVersion {
		update.AfterMembershipVersion = version
		appendMembershipChanges(reader, user, update, maxBytes)
	}
	return update
}

// BuildUpdate returns the update that c describes, or nil if that needs rows of the store.
func (c *Change) BuildUpdate(unixMs int64) *korvelv1.AccountUpdate {
	update := BuildHead(c.Account, unixMs)
	if update.HeadSequence != c.PreviousSequence ||
		update.MembershipVersion != c.PreviousMembershipVersion+uint64(len(c.Memberships)) {
		return nil
	}
	update.AfterMembershipVersion, update.Memberships = c.PreviousMembershipVersion, c.Memberships
	return update
}

func appendMembershipChanges(reader shard.Reader, user string, update *korvelv1.AccountUpdate, maxBytes int) {
	start := tableChange.buildUserKey(user, encodeUint64(update.AfterMembershipVersion+1))
	end := tableChange.buildUserKey(user, encodeUint64(update.MembershipVersion+1))
	byteCount := 0
	reader.Scan(start, end, func(key, value []byte) bool {
		if byteCount >= maxBytes {
			update.MembershipVersion, update.HasMore = binary.BigEndian.Uint64(key[len(key)-8:])-1, true
			return false
		}
		update.Memberships = append(update.Memberships, decodeRow[korvelv1.Membership](value))
		byteCount += len(value)
		return true
	})
}
