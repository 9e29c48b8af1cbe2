# A newer sibling cost a restored store its messages

**Found by** an independent model tester of the SDK.

**Symptom.** A store from before its own inner Remove was restored while two siblings were online. In 29 of 56 restores it reported a gap.

**Cause.** The first transfer wins, and a sibling that was linked later had no unused epochs for the replaced leaf.

**Fix.** A device also records its own replaced leaves, and a link transfers the list, so every sibling sends the same. Waiting for a better
transfer was rejected: the old sibling may be offline.

**Cost.** One more HPKE encryption for each replaced own leaf and inner commit, and the ciphertexts in the account record.

**Test.** `TestRestoredStoreGetsUnusedEpochs`.
