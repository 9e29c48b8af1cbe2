# Linking a replacement delayed the refresh

**Found by** an independent model tester of membership calls.

**Symptom.** A phone in 3,000 groups, with an uplink of 1 Mbit/s, approved a new laptop and then revoked the stolen one. That took 133 s instead of 14 s.

**Cause.** `ApproveLink` held the account's `operationMutex` while it uploaded 7.5 MB with a revocation's priority. The inner Remove needs that mutex,
and the revocation had already made the upload stale.

**Fix.** The upload has ordinary priority, and is cancelled when the device learns of a revocation. `ApproveLink` repeats it once no leaf is stale.

**Cost.** An overloaded node queues a link like other ordinary requests.

**Test.** `TestRevocationPreemptsUploadOfLink`.
