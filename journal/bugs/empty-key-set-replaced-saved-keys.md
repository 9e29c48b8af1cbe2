# An empty key set replaced the saved keys

**Found by** an independent model tester of the clients.

**Symptom.** A key endpoint answered 200 with an error object. After a restart, `Revoke` got a final `PERMISSION_DENIED`.

**Cause.** A set with no key counted as a successful download.

**Fix.** It counts as an outage, so the saved keys stay in use.

**Cost.** A provider cannot withdraw its last key without publishing another.

**Test.** `TestKeySetWithoutKeysIsAnOutage`.
