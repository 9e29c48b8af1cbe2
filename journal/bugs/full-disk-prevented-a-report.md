# A phone with a full disk could not revoke

**Found by** a model tester of scenarios from public bug reports.

**Symptom.** `Revoke` failed on a full disk, and the store did not open.

**Cause.** The device stored its inner commit before it sent the report, and SQLite needed a new `-shm` file.

**Fix.** The report goes without the inner commit, in a session of its own, and the store falls back to one exclusive connection. Without
a free inode it opens as immutable, which needs no other file, and refuses writes.

**Cost.** Such a device refreshes no group until it has space.

**Test.** `TestStoreIsReadableOnAFullDisk`, and `TestUseDeviceWithFullDisk` and `TestFaultRevocationNeedsFreeInode` in `faulttest`.
