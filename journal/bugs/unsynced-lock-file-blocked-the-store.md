# An unsynced lock file blocked the store

- **Found by** an independent model tester of durability.
- **Symptom.** After a power loss on ext4 with `data=writeback,nodelalloc`, every `OpenSQLite` returned "file is not a database".
- **Cause.** The lock file was a SQLite database that was never synced, and its header had become zeros.
- **Fix.** It is a plain file whose contents nobody reads (`device/store/sqlite_lock.go`).
- **Cost.** That of the [new lock](store-lock-was-bypassed-or-lost.md).
- **Test.** `TestFaultUnsyncedLockFileBlocksStore`.
