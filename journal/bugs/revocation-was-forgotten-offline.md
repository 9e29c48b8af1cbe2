# A revoked device opened again offline

- **Found by** a model, in tests and reviews of release 0.2.0.
- **Symptom.** A device that had returned `ErrRevoked` opened without a connection and returned unread plaintext.
- **Cause.** It kept the lockout only in memory.
- **Fix.** It stores the lockout, which `Open` checks (`internal/deviceengine/lockout.go`). A device with a full disk still cannot store it.
- **Cost.** One write. The unread events of a revoked device are unavailable to its owner too.
- **Test.** `TestRevokedDeviceReturnsNoPlaintextAndIsErased`, `TestFaultLockoutIsNotStored`.
