# After Sync, a user still could not be invited

**Found by** an independent model tester of membership calls.

**Symptom.** After a revocation or a `key_packages` wake, a device opened, called `Sync` and closed. `AddMembers` then returned
`ErrNoKeyPackage`.

**Cause.** Only background work refilled the pool, and `Sync` did not wait for it.

**Fix.** `Sync` refills a pool that an account update has shown to be low.

**Cost.** That `Sync` takes an upload longer, and up to 500 ms more.

**Test.** `TestSyncRefillsTheKeyPackagePool`.
