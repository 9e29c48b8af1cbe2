// Package eviction keeps messages readable for a user without a leaf (P7). As a member, the device verifies evictions,
// deposits message keys for the evicted users and attests to those evictions. After its own user's eviction or a
// desynchronization, it reads the missed messages with exported keys. See journal/eviction-escrow.md.
//
// It has no lock, and its methods must not be called during a transaction.
//
// # What a device verifies
//
// Before a sender deposits for a user, it verifies that the leaf was removed on the service's proposal before this
// epoch, that the user has no leaf, and that no member has removed the user since. Such a removal is announced in a
// commit, so the service cannot hide it. The sender uses the first evidence that applies:
//
//   - The commits that it has applied since it joined, resynced or was linked.
//   - An attestation, and the commits after it. That is a list of evicted leaves, which the SDK signs after each of its
//     commits. Its signer must have a leaf in the deposit's epoch. The service refuses one with a false key, except for
//     an eviction by release 0.2.0.
//   - All commits since the eviction. They must lead from the tree of that time to the sender's own state.
//
// It reports MemberEvicted before its first deposit for a user. After later commits it calls get_evictions, at most
// every 5 s, and reports MemberRemovedByService once that user may no longer rejoin. The returning device accepts only
// trees from which the commits lead to its rejoin, and verifies each message's signature as a member would.
//
// A device that lacks a leaf's escrow key asks its siblings for it, and updates that leaf.
//
// # Restored leaves
//
// The fallback key is the leaf's signing key, which a device that 0.2.0 has linked holds too. A restored leaf can
// precede its user's recovery, so in a rebuild the Remove proposal names the account's current escrow key, as SafeAAD
// item 0x8003. If that key is new, it is the fallback key, but only in a commit with the authenticated data "korvel
// rebuild". For any other eviction, the rebuilder commits a key update that the service has signed. The SDK of 0.3.0
// cannot, so the first newer sender rebuilds the group again. In a rebuild, the service could as well have handed out a
// KeyPackage of its own.
package eviction
