# `revoke --file` omitted the warning about a last device

- **Found by** an independent model tester of the connectors.
- **Symptom.** A file with all devices of a user printed "awaiting sibling".
- **Cause.** Each row read the account before the other rows were revoked.
- **Fix.** The warning is computed after all rows.
- **Cost.** None.
- **Test.** `TestRevokingAllDevicesTogetherNeedsRecovery`, `TestFaultRevokeFileOmitsRecoveryWarning`.
