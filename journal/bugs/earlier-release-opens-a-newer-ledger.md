# Release 0.2.0 opened the ledgers of 0.3.0

**Found by** an independent model tester of the operator's tools, before 0.3.0 was released.

**Symptom.** After a return to 0.2.0 with copied data directories, `resume` replayed a newer entry, and the nodes panicked at each start. Without such an entry,
the next upgrade quarantined all ledgers, because 0.2.0 had not maintained their digest.

**Cause.** That release checks no format version in a ledger directory.

**Fix.** A store now contains a directory with the name of a Pebble options file, which this release hides from Pebble. Only an error from the system makes 0.2.0
refuse a store. After an invalid marker or comparer, it would quarantine the store and start without its revocations.

**Cost.** Going back needs copies of the ledger directories too, and loses the revocations since the upgrade.

**Test.** `TestRelease020GetsASystemErrorFromTheStore` in `internal/ledger`.
