# A second process opened a store through another path

**Found by** an independent model tester of the clients.

**Symptom.** A hard link, a bind mount or a new name of an open store passed its lock. Symbolic links had been fixed before.

**Cause.** The lock was on a file beside the path.

**Fix.** On Linux and Android the opener also holds an open file description lock on one byte of the database. Elsewhere `flock` would
conflict with SQLite's own locks, so those paths still pass.

**Cost.** One file descriptor.

**Test.** `TestSecondOpenerByHardLinkIsRefused`, `TestSecondProcessIsRefused`.
