# A backup was covered for seven inner commits instead of eight

**Found by** an independent model tester of the SDK.

**Symptom.** A store that was restored after eight inner commits reported a gap.

**Cause.** Its own resync counted as the ninth commit, at which the sibling deleted the sealed epochs.

**Fix.** A resync keeps them for one more commit.

**Cost.** One more replaced leaf during a resync.

**Test.** `TestRestoredStoreGetsUnusedEpochs`.
