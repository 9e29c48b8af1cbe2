# A restored sibling could not serve another restored store

**Found by** an independent model tester of the fixes for restored stores.

**Symptom.** The phone was restored, and then the tablet, which reported a gap.

**Cause.** The phone had sealed no epoch for the inner commits that it had missed.

**Fix.** It adopts the sealed epochs in the transfer that answers its resync.

**Cost.** None.

**Test.** `TestRestoredSiblingServesAnotherRestoredStore`.
