# A thief's use of the byte quota blocked the owner's rejoins

**Found by** an independent model tester of membership calls.

**Symptom.** After the day's one refill, a thief spent the quota. The evicted phone then rejoined only about 2,500 of 3,000 groups.

**Cause.** Requests were free only while the revocation was pending, and the evictions had finished it.

**Fix.** The leader marks the response to a rejoin, and the gateway takes its bytes from the free allowance of revocations.
Exempting every external commit would give a thief that allowance for resyncs.

**Cost.** None.

**Tests.** `TestChargeOfACommitDependsOnItsResponse` in `internal/gateway`, and `TestOnlyTheCommitThatEndsAnEvictionIsARejoin` in `internal/group/groupservice`.
