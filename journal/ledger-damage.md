# Damage and write errors in a ledger directory

## Problem

With one bit flipped in its manifest or log, a ledger of 0.2.0 opened with 10 of 60 or 50 of 100 entries, and counted towards a majority.
Pebble cannot tell such damage from a torn write. It also ends the process after a write error.

## Options

| Option | Verdict |
|---|---|
| Check each shard's chain of entries | Misses a lost end of the log, and a lost table with only a newer head |
| Use the nodes' own write-ahead log | Needs a migration, and an index in memory that grows with the entries |
| A digest of all rows in each commit, and a count of commits in a separate file | Chosen. The count costs a second sync for a commit with entries, and none for a tick |
| Recover from Pebble's panic after a write error | Leaves its locks held, and misses its background goroutines |
| A file system that hides the first error from Pebble and discards all later writes | Chosen. The files are as after a crash, and the store opens them again |

The files are verified read-only, because a writable open deletes the tables that a damaged manifest omits.
A ledger of 0.2.0 has no digest, so damage from before its first open by 0.3.0 is found only by Pebble's checksums.
