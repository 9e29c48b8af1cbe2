// Package push is a shard leader's side of delivery: it serves each gateway an ordered stream of the
// events of the groups or accounts that the gateway follows.
//
// A gateway makes these calls:
//
//  1. OpenStream, with its topics and the cursor of its previous stream. Every replica of a group
//     shard keeps the latest events in memory, so a new leader continues at that cursor.
//  2. ReadStream, repeatedly, with one call in flight. That call is the gateway's credit. The leader
//     queues nothing for a slow gateway, which later reads old events without their records.
//  3. FollowTopics, with one call in flight, to add topics and read their heads.
//
// Events that add members go to every stream, so a gateway learns of its users' new groups.
// See journal/push-streams.md.
package push
