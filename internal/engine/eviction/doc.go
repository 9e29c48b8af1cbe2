// Package eviction keeps messages readable for a user without a leaf (P7). As a member, the device verifies evictions,
// deposits message keys for the evicted users and attests to those evictions. After its own user's eviction or a
// desynchronization, it reads the missed messages with exported keys. See journal/eviction-escrow.md.
//
// It has no lock, and its methods must not be called during a transaction.
package eviction
