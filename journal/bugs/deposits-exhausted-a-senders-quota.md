# Deposits exhausted an honest sender's quota

Found by an earlier model review of release 0.2.0.

**Symptom.** With 1,000 evicted users, 511 epochs used up the day's bytes, and calls then hung.

**Cause.** The sender paid in full for recipients that the service chose, and the SDK retried the refusal.

**Fix.** Recipients count 1/32, and the SDK returns `ErrQuotaExceeded` ([quotas.md](../quotas.md#deposits)).

**Cost.** A quota admits more bytes of deposits than it counts.

**Test.** `TestDepositForManyEvictedUsersIsChargedMostlyForItsMessageKeys`.
