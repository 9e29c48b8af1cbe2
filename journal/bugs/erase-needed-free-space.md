# Erasing a store, or recording its lockout, needed free space

**Found by** an independent model tester of the clients.

**Symptom.** A revoked phone with a full disk could neither erase its store nor record the lockout, and returned unread messages offline.

**Cause.** Both were transactions. A device that had stopped with `ErrStorage` did not even try the second.

**Fix.** `Erase` truncates the files and syncs them. If the lockout's write fails, the device erases the store and writes the lockout into the
space that this frees. If another program takes that space first, the store stays empty.

**Failed attempt.** A small store freed less than a new database and its `-shm` file need. That database now has pages of 1 KiB and no such file.
A flag in the header was rejected, because the checkpoint of a pending log overwrites it.

**Cost.** A store that was erased on a full disk keeps the small pages until its next `Erase`. Nothing readable is lost: a lockout is permanent.

**Tests.** `TestEraseNeedsNoFreeSpace`, `TestLockoutIsStoredOnAFullDisk`, `TestFaultLockoutNeedsFreeSpace`. The missing sync was found by
reading. `TestFaultPowerLossUndoesErase` also passes without it, probably because on ext4 the new database's sync commits the truncation too.
