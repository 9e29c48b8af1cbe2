# A second restore kept an obsolete leaf key

**Found by** an independent model tester of the fixes for restored stores.

**Symptom.** After one restore that no sibling had answered, the next one reported a gap although a sibling was online.

**Cause.** The store kept only the leaf key of its first unanswered resync, which opens none of the later sealed epochs.

**Fix.** It also keeps that of the latest.

**Cost.** None.

**Test.** `TestSecondRestoreAfterAnUnansweredResync`.
