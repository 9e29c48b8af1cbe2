# Close hid a failed checkpoint

- **Found by** an independent model tester of the store.
- **Symptom.** On a nearly full disk `Close` succeeded and left a `-wal` file. A backup of the database file alone was corrupt.
- **Cause.** SQLite ignores the failure of the checkpoint at the last connection's close.
- **Fix.** `Close` makes that checkpoint itself and returns its error. The two files together are intact, and the next `Close` with free space joins them.
- **Cost.** A command on such a disk ends with an error although its work is stored.
- **Test.** `TestFaultBackupAfterCloseOnFullDisk`.
