// Package fanout is a gateway's side of delivery. It follows the event streams of package push, routes
// each record by a membership index, and queues it on the connections of the group's members.
//
// Invariants:
//
//   - A user in a group's index entry is a member from member.firstSequence to the entry's head. Events
//     are applied in log order, so no record is queued for a user outside that user's membership.
//   - A session's lease is checked when a push is written, not when it is queued (P6).
//   - A subscribed session gets each later record of its groups, or a notification at or after it.
//   - A connection that is behind holds ranges of sequences, not records. It is served from the record
//     cache in the bulk class, and a miss costs one read for the gateway, not one for each device.
//
// The index is a cache. It outlives sessions, so a returning device needs no call to a group shard, and
// a device's summary exposes any group that the index lacks. See journal/device-cursor.md.
//
// Locks are taken in the order Hub or account table, Connection, Queue, record cache.
package fanout
