package persist

import "korvel.example/korvel/device/store"

// Keys and key prefixes of the store. storepb describes the values.
const (
	// Each version only adds keys and fields, so an earlier store is raised by its next write.
	StoreFormatVersion = 4

	AccountKey          = "account"
	AccountCopyKey      = "account-copy"
	PendingPrefix       = "pending/"
	KeyringPrefix       = "keyring/"
	MembershipPrefix    = "membership/"
	ProgressPrefix      = "progress/"
	StatePrefix         = "state/"
	ChunkPrefix         = "chunk/"
	DeltaPrefix         = "delta/"
	SentPrefix          = "sent/"
	SentCleanupKey      = "sent-cleanup"
	TransferPrefix      = "transfer/"
	RemovalPrefix       = "removal/"
	FormerMembersPrefix = "former-members/"
	LostTreePrefix      = "lost-tree/"
	RecoveryPrefix      = "recovery/"
	InboxPrefix         = "inbox/"
	SafetyNumberPrefix  = "safety-number/"
)

// EncodeChange returns the change that stores message under key.
func EncodeChange(key string, message interface{ MarshalVT() ([]byte, error) }) store.Change {
	// The generated encoder has no failure case for proto3 messages.
	value, _ := message.MarshalVT()
	return store.Change{Key: key, Value: value}
}
