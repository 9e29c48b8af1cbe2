# Two kinds of report held no recovery

**Found by** independent model testers of the operator's tools and of the clients, before holds were released.

**Symptom.** A thief recovered the account with a sign-in alone, if `resume --revoke-all-devices` had preceded the report, or if the report had preceded the upgrade.

**Cause.** Only the first revocation of a device started a hold, or the report of a device that had revoked itself.

**Fix.** Devices that a restore revokes can be reported too. An account without a stored hold derives one from its latest revocation.

**Cost.** A self-revocation in the week before the upgrade also holds recoveries.

**Tests.** `TestReportOfADeviceThatARestoreRevokedHoldsRecovery` and `TestReportToAnEarlierReleaseHoldsRecoveryForAWeek` in `internal/account`.
