# Erasing a store needed free space

**Found by** an independent model tester of the clients.

**Symptom.** A revoked phone with a full disk could not erase its store, and returned unread messages offline.

**Cause.** `Erase` was a transaction.

**Fix.** If that fails, it truncates the files. A full disk still cannot record the lockout itself, so the store opens offline until the
application calls `Erase`.

**Cost.** None.

**Test.** `TestEraseNeedsNoFreeSpace`.
