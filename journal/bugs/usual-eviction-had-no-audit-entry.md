# The usual eviction had no audit entry

Found by independent model testers of the help desk and of recorded histories.

**Symptom.** An eviction for a waiting sender was missing from the audit log.

**Cause.** Only the account's own request, after the eviction delay, wrote the entry.

**Fix.** The first report of an evicted leaf writes it, unless that request has.

**Cost.** One more audit entry for such a revocation.

**Test.** `TestEvictionHasOneAuditEntryWhoeverProposesIt`.
