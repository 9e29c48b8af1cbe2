// Package ledger keeps, outside the data directory, the changes that no rollback may undo (P9), and
// stops a shard that has been rolled back from serving.
//
// A service uses it in this order:
//
//  1. In Apply, it passes [Append] a command that would repeat the change. The entry is part of the
//     shard's state, so every replica and snapshot has it.
//  2. The leader copies each entry to the [Store] of every replica's node.
//  3. The service calls [WaitForReplication] before it acknowledges the change. After a change that needs no
//     entry but must not be lost unnoticed, it calls [WaitForCheckpoint].
//
// The shard's position rises with each entry, and once a second while other commands are applied. A new
// leader compares it with the nodes' copies before it serves. If a copy is ahead, or all are missing, it
// fences the shard. A backup restore and an unsafe recovery set the same fence. Package restore then
// replays the missing entries and lifts it.
//
// The copies may be rolled back too. So a service gives devices the result of [GetReceipt], and passes
// those that they present to [CheckReceipts]. Those name a position that the copies have. A log receipt names the exact
// command: [AttachLogReceipt] adds one to a reply, and the guard checks those that requests present.
package ledger
