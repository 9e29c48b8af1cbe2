package account

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/service/account/accountpb"
	"korvel.example/korvel/internal/service/servicepb"
)

// FormatVersion is the version of the commands and rows. Those of earlier versions stay valid.
const FormatVersion = 3

// table is the first byte of a key.
type table byte

// Tables whose keys buildKey builds. The comments give the rest of the key and the value.
const (
	tableShard        table = 'S' // ShardState
	tableAccount      table = 'A' // user: Account
	tablePending      table = 'P' // user with a revocation that is not done: empty
	tableAnnouncement table = 'Y' // user with a device that a group may not know: sequence of its activation
	tableLeaseFeed    table = 'F' // lease cursor: RevokedDevice
	tableLeaseHolder  table = 'H' // gateway ID: LeaseHolder
	tableExpiry       table = 'X' // time, digest: Expiry
	tableShardAudit   table = 'U' // audit cursor, in the default organization: AuditEntry
	tableName         table = 'N' // folded name, user: user
	tableProviderKeys table = 'K' // issuer URL: ProviderKeys.encoded
	tableSubject      table = 'J' // subject digest, user: user
	tableReservation  table = 'R' // subject digest: SubjectReservation
	tableDeactivation table = 'D' // key of tableName or tableSubject: DirectoryEntry of a deactivated account of any shard
)

// Tables whose keys start with the index of another account shard.
const (
	tableDirectoryKey  table = 'L' // directory key that its accounts may have: empty
	tableDirectoryMark table = 'M' // the incarnation of its latest complete copy of those keys
)

// Tables whose keys buildUserKey builds from an organization.
const (
	tableOrganizationAudit table = 'O' // audit cursor: AuditEntry
	tableJob               table = 'B' // job ID: RevocationJob
	tableJobDevices        table = 'C' // job ID: DeviceBatch
	tableOpenJob           table = 'E' // ID of a job with a revocation that is not acknowledged: Caller
	tableSearch            table = 'W' // search term, user: user
)

// Tables whose keys buildUserKey builds.
const (
	tableUserAudit    table = 'u' // audit cursor: AuditEntry
	tableDevice       table = 'd' // device key: DeviceRow
	tableReview       table = 'y' // device key: ReviewRow
	tableLink         table = 'w' // device key: GetLinkResponse
	tableGenerations  table = 'g' // device key: GenerationCounters
	tableEpochID      table = 'e' // epoch ID that has been certified: empty, or one byte if tableCredential has its credential
	tableCredential   table = 'l' // digests of a signing key and of a credential with it: empty
	tableInnerGroup   table = 'n' // InnerGroup
	tableCatchUp      table = 'a' // device key: CatchUpRow
	tableSealedEpoch  table = 'b' // recipient's device key, sequence: SealedEpoch
	tableRecord       table = 'r' // sequence: AccountRecord
	tableReceipt      table = 't' // digest of a record: sequence
	tableMembership   table = 'm' // group ID: MembershipRow
	tableChange       table = 'v' // membership version: Membership
	tableIntent       table = 'i' // group ID, epoch, commit hash: Intent
	tableKeyPackage   table = 'k' // KeyPackageRef: KeyPackageRow
	tableReplacement  table = 'x' // Replacement
	tablePool         table = 'p' // pool index: KeyPackageRef
	tableClaim        table = 'c' // digest of claimer and claim ID: KeyPackageRef
	tableQuota        table = 'q' // QuotaRow
	tableRecordedUndo table = 'z' // digest of an undo's ID, action and users: empty
	tableHeldSlots    table = 's' // inviter: number of rows with that slot_holder
)

func (t table) buildKey(suffix []byte) []byte { return append([]byte{byte(t)}, suffix...) }

// buildUserKey requires a user that CheckUser accepts, so that its length fits in one byte.
func (t table) buildUserKey(user string, suffix []byte) []byte {
	key := append(make([]byte, 0, 2+len(user)+len(suffix)), byte(t), byte(len(user)))
	return append(append(key, user...), suffix...)
}

func encodeUint64(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// decodeRow panics if value is undecodable: the checksummed store returned data that this package
// did not write, and a replica that continued would diverge.
func decodeRow[T any, P servicepb.Message[T]](value []byte) *T {
	row := new(T)
	if err := P(row).UnmarshalVT(value); err != nil {
		panic(fmt.Sprintf("account: decode stored %T: %v", row, err))
	}
	return row
}

type marshaler interface{ MarshalVT() ([]byte, error) }

func encodeRow(row marshaler) []byte {
	value, err := row.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("account: encode %T: %v", row, err))
	}
	return value
}

// getRow returns nil if key is absent.
func getRow[T any, P servicepb.Message[T]](reader shard.Reader, key []byte) *T {
	value, found := reader.Get(key)
	if !found {
		return nil
	}
	return decodeRow[T, P](value)
}

// scanRows visits the rows whose keys have prefix, from the key prefix+start.
func scanRows[T any, P servicepb.Message[T]](reader shard.Reader, prefix, start []byte, visit func(*T) bool) {
	reader.Scan(append(bytes.Clone(prefix), start...), shard.ComputePrefixEnd(prefix), func(_, value []byte) bool {
		return visit(decodeRow[T, P](value))
	})
}

// deletePrefix uses a range deletion, which slows later reads, only for many keys.
func deletePrefix(store shard.Store, prefix []byte) {
	const maxPointDeletions = 128
	end := shard.ComputePrefixEnd(prefix)
	var keys [][]byte
	store.Scan(prefix, end, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) <= maxPointDeletions
	})
	if len(keys) > maxPointDeletions {
		store.DeleteRange(prefix, end)
		return
	}
	for _, key := range keys {
		store.Delete(key)
	}
}

// GetShardState returns the shard's lease cursors.
func GetShardState(reader shard.Reader) *accountpb.ShardState {
	state := getRow[accountpb.ShardState](reader, tableShard.buildKey(nil))
	if state == nil {
		return &accountpb.ShardState{FormatVersion: FormatVersion}
	}
	requireFormatVersion(state.FormatVersion)
	return state
}

func requireFormatVersion(version uint32) {
	if version > FormatVersion {
		panic(fmt.Sprintf("account: data has format version %d, this binary supports up to %d", version, FormatVersion))
	}
}

// GetAccount returns the account of user, or nil.
func GetAccount(reader shard.Reader, user string) *accountpb.Account {
	account := getRow[accountpb.Account](reader, tableAccount.buildKey([]byte(user)))
	for _, status := range account.GetRevocations() {
		status.Sealed = status.Sealed || status.Done // Format version 1 lacks the field.
	}
	return account
}

func getDevice(reader shard.Reader, user string, deviceKey []byte) *accountpb.DeviceRow {
	return getRow[accountpb.DeviceRow](reader, tableDevice.buildUserKey(user, deviceKey))
}
