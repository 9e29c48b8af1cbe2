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
//
// # Streams
//
// A stream omits the records of groups in which no member is connected to this gateway. After a group shard's leader
// changes, the gateway sends its cursor and 4 bytes for each group that it follows. If the leader lacks the cursor, the
// gateway verifies that shard's memberships again. After an account shard's leader changes, it reads the heads of its
// connected users. After a restart, it pushes nothing until it has read its users' groups, those without a session
// last.
//
// # Followed users
//
//   - A home gateway follows a user for 14 days after an authentication on any node, while the index has space.
//   - Every gateway follows a user whose client is not directed to its homes, if the cluster has at most 64,000
//     sessions, for up to three minutes after the last session.
//   - Any other gateway follows a user for one minute after the last session there.
//
// # Backlogs
//
// A connection that waits for a record from its shard keeps its turn on the link. It may have 64 such reads for each
// session, or one while the link is full.
//
// batching.go and lazy.go define the delays of pushes. A commit is not held from its author, from a user who reports a
// device or whose revocation is not done, or from one in minPromptGroupCount groups. A member who sends while a refresh
// is held gets a refusal with up to four missed records, which costs one round trip.
//
// # Limits
//
//   - Pushes that wait for one connection: 2 MiB, or 1 s. Beyond that they become one cursor for each group.
//   - A record of over 64 KiB is pushed from spare bandwidth, and one of over 2 MiB is only announced.
//   - Cached records: 1 minute, and twice limits.max_output_bytes.
//   - Held commits: 16 in a group, with which the 17th is pushed, and half of limits.max_output_bytes, beyond which
//     they are read again.
//   - Memberships in the index: 256 for each of limits.max_connections. Users without a session leave it, oldest first.
//   - Events that a replica keeps for a gateway that is behind: 8 MiB or 3 s with their records, and about 130,000
//     without. The gateway then reads the records, or verifies the shard's memberships again.
package fanout
