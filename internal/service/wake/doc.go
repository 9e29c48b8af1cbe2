// Package wake asks a mobile push service to make sleeping devices connect.
//
// It wraps the account and group services, so a node without a webhook does none of its work. A
// group's leader reports the members of groups with new messages to their account shards. An
// account's leader coalesces those reports with the account's own changes, and posts the devices
// that have no session. Revocations have their own loop, which no backlog delays and which a new
// leader resumes from the stored state. All other state is in memory, and a new leader repeats the recent wakes.
//
// While an account shard is unavailable, the leaders of group shards keep its users' message wakes, and hand them over
// unless they crash. A shard spreads the users who are due over 23 concurrent posts. A failed post of several users is
// split again, so that a user whom the webhook refuses blocks no other. So is one without a reply 1 s after half of
// them were accepted.
//
// A leader reads the member list of each group that has new messages at most once in 5 s, and keeps one entry for each
// user who was woken within the interval or is waiting to be. Every replica keeps one entry for each recently active
// group or account. A connected device confirms new messages with one small frame, at most four times a second.
//
// # Schedule
//
//   - A revocation is posted in its own request. It is posted again after half its age, at least 15 s and at most an
//     hour, until it is done. A new leader posts every pending one at once.
//   - Another wake is posted within 0.5 s, and up to 5 s later if its group has had a message in the last 5 s. A new
//     leader repeats those of the last wake_interval plus 20 s. It also gets older ones that are not yet posted, unless
//     its predecessor has crashed.
//   - A message also wakes a device whose session ends before it has confirmed the push, or that calls Disconnect or
//     Close before it has processed it. That call then waits up to 1 s for the node. After a gateway's stop, its
//     recipients of the last 3 minutes are checked again.
//   - A post without a 2xx status is repeated after a second.
package wake
