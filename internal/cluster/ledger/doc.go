// Package ledger keeps, in the archive, the changes that no rollback may undo (P9), and stops a shard that has been
// rolled back from serving.
//
// A service uses it in this order:
//
//  1. In Apply, it passes [Append] a command that would repeat the change. The entry is part of the
//     shard's state, so every replica and snapshot has it.
//  2. The leader's archive writer copies each entry to a chunk.
//  3. The service calls [WaitForReplication] before it acknowledges the change. After a change that needs no
//     entry but must not be lost unnoticed, it calls [AdvanceCheckpoint].
//
// The shard's position rises with each entry, and once a second while other commands are applied. A leader that finds
// another history in the archive fences the shard. A restore and a forced recovery set the same fence. Package restore
// then replays the missing entries and lifts it.
//
// The archive may be rolled back too. So a service gives devices the result of [GetReceipt], and passes
// those that they present to [CheckReceipts]. Those name a position that the archive has. A log receipt names the exact
// command: [AttachLogReceipt] adds one to a reply, and the guard checks those that requests present.
//
// Releases before 0.4.0 copied the entries to a directory of each node. A [LegacyStore] reads those, for the first start
// after the upgrade and for the restore of such a release's backup.
package ledger
