package group

import (
	"crypto/ed25519"
	"sync"

	"korvel.example/korvel/internal/protocol/escrow"
	"korvel.example/korvel/internal/service/group/grouppb"
)

const (
	recipientCacheBytes = 8 << 20
	// cachedRecipientBytes is a key and its slice header.
	cachedRecipientBytes = 32 + 24
)

// RecipientCache holds the padded recipient keys of evicted users, which take about 150 µs for each
// user to compute. It is safe for concurrent use.
type RecipientCache struct {
	paddingSecret []byte
	mutex         sync.Mutex
	// entries is indexed by a digest of the user and the device keys.
	entries *Cache[[][]byte]
}

// NewRecipientCache returns a cache that derives the padding from senderKey, which all nodes share.
func NewRecipientCache(senderKey ed25519.PrivateKey) *RecipientCache {
	return &RecipientCache{paddingSecret: senderKey.Seed(), entries: NewCache[[][]byte](recipientCacheBytes)}
}

func (c *RecipientCache) listRecipients(user *grouppb.PendingDeposit_User) [][]byte {
	digest := ID(hashAttempt(user.Name, user.DeviceKeys...))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys, found := c.entries.Get(digest)
	if !found {
		keys = escrow.ListRecipients(c.paddingSecret, user.Name, user.DeviceKeys)
		c.entries.Put(digest, keys, cachedRecipientBytes*len(keys))
	}
	return keys
}
