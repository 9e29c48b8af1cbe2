# After a revocation was done, its reporter could not be invited

**Found by** an independent model tester of the clients.

**Symptom.** After `korvel device revoke`, `AddMembers` returned `ErrNoKeyPackage` for 8 to 10 of 10 users.

**Cause.** The device closed at done, before its background upload.

**Fix.** `SyncAccount` finishes that upload, and the command calls it. A first version did so in `WatchRevocation`, which then took 83 s on
a slow link with a backlog.

**Cost.** The command ends one upload later.

**Test.** `TestSyncAccountFinishesTheUploadAfterARevocation`.
