# A second process opened a store through another path

**Found by** an independent model tester of the clients.

**Symptom.** A hard link, a bind mount or a new name of an open store passed its lock. Symbolic links had been fixed before.

**Cause.** The lock was on a file beside the path.

**Fix.** The opener also locks one byte of the database: with an open file description lock on Linux, Android and Apple systems, and with
`LockFileEx` on Windows. Only the Linux code has been run; the rest was cross-compiled. The BSDs have neither, and their `flock` would
conflict with SQLite's own locks, so those paths still pass there.

**Cost.** One file descriptor.

**Test.** `TestSecondOpenerByHardLinkIsRefused`, `TestSecondProcessIsRefused`.
