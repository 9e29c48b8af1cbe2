// Package outergroup does everything that writes to one outer group: it sends messages, commits changes, answers
// invitations, refreshes and resyncs the leaf, and repairs or rebuilds the group. A [Group] joins a replica, its client,
// its escrow and its follower, and carries out the replica's actions. It cannot reach another group, and reaches the
// packages above it only through [Table] and [Refresher].
//
// Locks are acquired in this order. All but the last may be held across network calls, and their waiters can cancel.
//
//  1. a key of the sendLog
//  2. sendWindow.turn, sendWindow.unsealMutex or senderDeposits.mutex
//  3. sendWindow.commitTurn
//  4. Group.rebuildMutex
//  5. sendWindow.resyncMutex
//  6. the locks of packages follow, account and replica
//  7. Group.windowMutex
package outergroup
