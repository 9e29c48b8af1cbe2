package engine

import "korvel.example/korvel/device/store"

// Keys and key prefixes of the store. storepb describes the values.
const (
	// Each version only adds keys and fields, so an earlier store is raised by its next write.
	storeFormatVersion = 4

	accountKey          = "account"
	accountCopyKey      = "account-copy"
	pendingPrefix       = "pending/"
	keyringPrefix       = "keyring/"
	membershipPrefix    = "membership/"
	progressPrefix      = "progress/"
	statePrefix         = "state/"
	chunkPrefix         = "chunk/"
	deltaPrefix         = "delta/"
	sentPrefix          = "sent/"
	sentCleanupKey      = "sent-cleanup"
	transferPrefix      = "transfer/"
	removalPrefix       = "removal/"
	formerMembersPrefix = "former-members/"
	lostTreePrefix      = "lost-tree/"
	recoveryPrefix      = "recovery/"
	inboxPrefix         = "inbox/"
)

// encodeChange returns the change that stores message under key.
func encodeChange(key string, message interface{ MarshalVT() ([]byte, error) }) store.Change {
	// The generated encoder has no failure case for proto3 messages.
	value, _ := message.MarshalVT()
	return store.Change{Key: key, Value: value}
}
