# A removal deletes epochs that an honest sibling needs (open)

**Found by** an independent model tester of the epoch chain.

**Symptom.** After a revocation, a recent backup has gaps if its sibling ran 0.2.0 meanwhile. So has a sibling that was offline since a rollback of the inner group.

**Cause.** At a removal, `deleteUntrustedRecipients` drops each recipient that the revoked device may have supplied. That includes the unsigned leaves of 0.2.0 and, we infer,
a sibling's current leaf. Both tests pass without that rule.

**Why it is open.** The rule stays, because without it a thief's key opens epochs after its revocation. Keeping the epochs that are already sealed would save the
messages from before the removal, and was not tried.

**Tests.** `TestFaultRemovalAfterUpgradeDeletesSealedEpochs` and `TestFaultRemovalAfterRollbackExcludesOfflineSibling` are expected to fail.
