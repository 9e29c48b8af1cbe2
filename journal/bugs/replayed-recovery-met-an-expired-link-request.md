# A restore revoked a recovered device that had the key of an expired link request

**Found by** an independent model tester of the core, by reading.

**Symptom.** A device requests a link, the request expires, and the device recovers the account with the same key. A restore of an earlier backup leaves the account with no device.
The current SDK takes a new key for such a recovery, so only other clients do this.

**Cause.** The ledger has the request but not its expiry. The replay refused the recovery, because the key was linking, and then revoked all devices because the outcome differed.

**Fix.** The replay of an enrolment first cancels a link request with its key. The ledger has only accepted enrolments, so that request had ended.

**Cost.** None.

**Test.** `TestReplayKeepsARecoveryWithTheKeyOfAnExpiredLinkRequest` in `internal/account`. A request lasts an hour, so this was not run on processes.
