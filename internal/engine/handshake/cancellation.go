package handshake

import "korvel.example/korvel/internal/protocol/escrow"

// maxCancellationBytes is the service's limit for the authenticated data of a commit.
const maxCancellationBytes = 1 << 10

// Cancellation lets a commit remove evicted users, by naming them in its authenticated data.
type Cancellation struct {
	// DeferredUsers exceeded maxCancellationBytes in the latest attempt, and need another commit.
	DeferredUsers []string
	// RemovesLeaf reports that the latest attempt also removed a user who had a leaf.
	RemovesLeaf bool
}

// encodeUsers returns the authenticated data of an attempt that removes removedCount users, including evictedUsers.
func (c *Cancellation) encodeUsers(evictedUsers []string, removedCount int) []byte {
	count := min(1, len(evictedUsers))
	for count < len(evictedUsers) && len(escrow.EncodeCancellation(evictedUsers[:count+1])) <= maxCancellationBytes {
		count++
	}
	c.DeferredUsers, c.RemovesLeaf = evictedUsers[count:], removedCount > len(evictedUsers)
	if count == 0 {
		return nil
	}
	return escrow.EncodeCancellation(evictedUsers[:count])
}
