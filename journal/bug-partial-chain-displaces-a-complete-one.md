# A sibling's partial chain displaces a complete one (open)

**Found by** an independent model tester of the epoch chain.

**Symptom.** A restored phone has a gap, although a sibling with every epoch connects within its wait. Another sibling, which lacks an epoch, has answered first.

**Cause**, by reading. `applyEpochTransfer` takes any element that opens for a complete transfer, and `holdsOmittedLeaf` compares leaves instead of epochs. No fix was tried.

**Test.** `TestFaultPartialChainDisplacesCompleteTransfer` is expected to fail.
