# Repeated revocations blocked a sender

Found by an earlier model review of release 0.2.0.

**Symptom.** Members who kept linking and revoking blocked one `Send` for minutes.

**Cause.** Each revocation counted as progress, and links had no limit.

**Fix.** The wait of one message is bounded over all seals ([seal.md](../seal.md#waiting)), and links have a quota.

**Cost.** Links beyond the quota are refused, and a waiting message can cause an eviction sooner.

**Test.** `TestSuccessiveSealsBlockAMessageForABoundedTime` and `TestLinksAreLimitedAndReportsAreNot`.
