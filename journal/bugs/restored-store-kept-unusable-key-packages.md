# A restored store left KeyPackages that nobody could open

**Found by** an independent model tester of the SDK.

**Symptom.** A phone was restored from before it revoked its only sibling. It then lost the first messages of its next 32 groups.

**Cause.** The pool held the KeyPackages of a derivation epoch that no device had any more.

**Fix.** An inner resync sets a stored flag. Unless a transfer arrives first, the next upload has `replaces_pool`, and the service discards
the unclaimed packages.

**Cost.** One upload for each inner resync. The pool returns to `KeyPackageCount` packages, whatever the application had added.

**Test.** `TestRestoredStoreReplacesKeyPackagesOfMissedEpochs`.
