package shard

// ReservedPrefix is the first byte of the keys and commands that do not belong to a shard's service.
const ReservedPrefix = 0xF0

// RollbackCause says why a shard may lack commands that it has acknowledged.
type RollbackCause string

// The causes of a rollback. Their values are stored.
const (
	CauseRestore        RollbackCause = "restored from a backup"
	CauseUnsafeRecovery RollbackCause = "recovered unsafely"
	CauseBehindLedger   RollbackCause = "its data is older than its ledger"
	CauseMissingLedger  RollbackCause = "none of its nodes has its ledger"
	CauseLostHistory    RollbackCause = "the volumes are older than a device's receipt or a copy of the ledgers, or empty"
	CauseSuperseded     RollbackCause = "the archive belongs to another cluster, or to a later recovery of this one"
	CauseOtherArchive   RollbackCause = "the archive is older than this cluster, or is not its own"
	CauseOperator       RollbackCause = "included in a restore"
)

func buildRollbackKey() []byte { return []byte{ReservedPrefix, 'f'} }

// MarkRolledBack fences the shard in store: package ledger serves no request until the mark is cleared.
func MarkRolledBack(store Store, cause RollbackCause) { store.Set(buildRollbackKey(), []byte(cause)) }

// ClearRollbackMark reverses MarkRolledBack.
func ClearRollbackMark(store Store) { store.Delete(buildRollbackKey()) }

// GetRollbackCause returns the argument of MarkRolledBack, or "" if the shard is not fenced.
func GetRollbackCause(reader Reader) RollbackCause {
	cause, _ := reader.Get(buildRollbackKey())
	return RollbackCause(cause)
}
