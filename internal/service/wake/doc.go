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
package wake
