# `revoke` refused a name while a replacement was linking

- **Found by** an independent model tester of the connectors.
- **Symptom.** The only active device of that name was not revoked.
- **Cause.** Linking and active devices had the same preference.
- **Fix.** An active device excludes linking ones of its name.
- **Cost.** None.
- **Test.** `TestDeviceSelectorMustBeUnambiguous`, `TestFaultRevokeByNameFailsDuringLinkOfSameName`.
