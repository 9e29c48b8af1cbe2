# A link by a restored store omitted derivation epochs

**Found by** an independent model tester of the SDK.

**Symptom.** `ApproveLink` was the first call after a store's restore. In 13 of 18 links the new device reported gaps, although the approver
read everything.

**Cause.** The approver took its snapshot right after its inner resync, before the sibling's transfer.

**Fix.** It waits for that transfer.

**Cost.** Up to 5 s for such a link.

**Test.** `TestLinkByRestoredStoreTransfersMissedEpochs`.
