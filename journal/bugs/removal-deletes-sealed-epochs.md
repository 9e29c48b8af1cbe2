# A removal deleted epochs that an honest sibling needed

**Found by** an independent model tester of the epoch chain.

**Symptom.** After a revocation, a recent backup had gaps if its sibling ran 0.2.0 meanwhile. So had a sibling that was offline since a rollback of the inner group.

**Cause.** [A security fix](epoch-chain-crossed-a-revocation.md) deletes each recipient at a removal that the revoked device may have supplied. It took every
unsigned or current leaf for one, although the device had read those two kinds in its own inner tree.

**Fix.** Such a leaf is marked as observed, and stays while its device does. Adoption clears the mark. Release 0.2.0 adopts no leaves, so an upgrade marks all of its store's.
MLS has verified that the leaf's own device signed an observed leaf, so the revoked device neither chose nor holds that key.

**Rejected.** Keeping only the epochs that are already sealed. Both cases also need the epoch of the removal itself.

**Cost.** After a rollback, an offline sibling's store opens the chain until that sibling's next inner commit, now also across a removal.

**Tests.** `TestFaultRemovalAfterUpgradeDeletesSealedEpochs`, `TestFaultRemovalAfterRollbackExcludesOfflineSibling`,
`TestRemovalKeepsOnlyTheUnsignedLeavesOfFormatVersion2`, `TestLinkDeletesAnAdoptedCurrentLeaf`.
