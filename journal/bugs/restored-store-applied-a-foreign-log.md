# A restored store applied the log of a killed process

**Found by** independent model testers of the clients and of the first fix.

**Symptom.** A backup was copied over a store whose process had been killed. The device then missed messages with no gap, or the file was corrupt.

**Cause.** SQLite applies the `-wal` file to whatever database has that name.

| Option | Decision |
|---|---|
| A generation counter in the log, one above the database's | Was the first fix. A counter cannot tell histories apart: a backup of 0.2.0, a new store, a newer backup and a log of uncommitted frames all matched |
| A rollback journal | Rejected: a hot journal is applied by name too |
| A copy-on-write database in one file | Rejected: it needs a migration, and its free pages keep deleted secrets |
| A random ID and its parent's ID in the log | Rejected: all files of 0.2.0 would be the same parent, so the file needs a direct write anyway |
| A random ID, written to the database's header and synced before the log has a frame | Built. A log belongs to a file exactly if their IDs are equal |

**Fix.** The last option. The same write raises the file's format version to 2, so that no earlier program adds a log without an ID.

**The same mistake elsewhere.** The creation of a store has a `-journal` file for a moment. Left beside a restored backup, it truncated that
to nothing. It is now deleted. The schema's creation and `Erase` also wrote logs with no mark.

**Cost.** One more fsync in the first write after a checkpoint, so at most one a second. IDs have 31 bits.

**Limit.** If both the file and the log are from an earlier release, nothing in them shows that they differ.

**Tests.** The four `TestFaultGeneration…` of `faulttest/sdk`, `TestRestoredFileIgnoresLogOfLaterState` and `TestRestoredFileIgnoresJournalOfANewStore`.
`TestLogSurvivesAnInterruptedCheckpoint` and `TestLogOfFormatVersion1IsApplied` cover the logs that must stay.
