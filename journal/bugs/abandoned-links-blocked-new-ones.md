# Abandoned link requests blocked new ones

**Found by** a model that repeated the bug reports of other messengers.

**Symptom.** After 30 abandoned attempts, a user with two devices could not link for an hour.

**Cause.** A request held one of the 32 slots until it expired.

**Fix.** At the limit, a new request cancels the oldest. That spends a token of the quota of links, because the slots no longer bound the growth of the ledger and the audit log.

**Cost.** A user with 31 active devices can have only one request waiting, as before, but the newer one wins.

**Test.** `TestRevokeDeviceAfterManyInstallations`.
