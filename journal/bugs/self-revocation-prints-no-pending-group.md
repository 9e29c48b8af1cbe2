# A device that revoked itself printed "pending 0"

- **Found by** an independent model tester of membership changes.
- **Symptom.** Five groups were pending.
- **Cause.** The service no longer answers the device, and the command printed the unset fields.
- **Fix.** The command prints "unknown", and its JSON omits those fields.
- **Cost.** None.
- **Test.** `TestDeviceCommands`, `TestFaultSelfRevocationReportsNoPendingGroup`.
