# A second process passed a store's lock

- **Found by** a model tester of scenarios from public bug reports.
- **Symptom.** A second process opened a store through a symbolic link, or after the holder had read the store's files.
- **Cause.** The lock file was named after the unresolved path. It had SQLite's POSIX lock, which ends when the process closes any descriptor of the file.
- **Fix.** The opener resolves symbolic links and takes a lock that belongs to its descriptor (`device/store/sqlite_lock.go`). [Hard links](store-opened-through-a-hard-link.md) needed a second fix.
- **Cost.** This lock and that of release 0.2.0 do not exclude each other.
- **Test.** `TestSecondProcessIsRefused`, `TestOpenStoreFromTwoProcesses`.
