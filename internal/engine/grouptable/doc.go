// Package grouptable lists the outer groups of a device, and does the work that covers all of them: subscriptions,
// downloads of missed records, the transfer to a new sibling, and the deletion of secrets that no unread record needs.
// A [Table] implements account.Groups and outergroup.Table.
//
// The mutex of consumedSecrets and Table.downloadMutex may be held across network calls, and precede the locks of the lower
// packages. Table.mutex may be acquired under any of those but a replica's view, which it precedes.
package grouptable
