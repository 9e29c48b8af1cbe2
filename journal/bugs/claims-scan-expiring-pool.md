# Claims of an expiring pool stalled an account shard

**Found by** an independent model tester of limits and bad input.

**Symptom.** A stolen laptop uploaded 16,320 KeyPackages that expired in 9 minutes, and sent 3,990 claims. The shard answered nothing for
almost 6 minutes, so the laptop could not be revoked.

**Cause.** Each claim read the whole pool in `Apply`, found no package with enough lifetime, and dropped none.

**Fix.** After 16 unclaimable entries, a claim uses a binary search. Dropping the entries that a claim passes would be simpler,
but a leader with a wrong clock would then empty pools. Commands of 0.2.0 keep the linear scan.

**Cost.** If a client uploads packages that expire before its earlier ones, a claim may skip and drop usable packages, or return the last-resort package.

**Tests.** `TestClaimReadsFewRowsOfAnExpiringPool` and `TestLegacyClaimScansTheWholePool` in `internal/account`.
