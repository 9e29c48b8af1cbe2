// Package continuous keeps a backup of each shard in the archive: snapshots of its rows, and every committed entry.
//
// A shard's leader appends the entries that it has applied to a log of numbered objects, once a second. It creates
// only the successor of the head that it has read, so the log never forks. The head names the two latest snapshots.
// A recovery loads one and replays the later objects, which gives the rows that every replica had at that entry.
//
// No request waits for the backup, and it decides nothing about access: the chunks of package archive do (P9).
// If the Raft log no longer continues the head, as after a long outage or a rollback, the log of objects is interrupted
// and a new snapshot bridges that. See journal/continuous-backup.md.
package continuous
