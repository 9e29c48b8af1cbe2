# A damaged ledger counted as current

**Found by** models that examined release 0.2.0.

**Symptom.** After a flipped bit in its manifest or log, a ledger opened without some entries and counted towards a majority.

**Cause.** Pebble takes such damage for a torn write. The parent directory was not synced either.

**Fix.** A digest of all rows and a separate commit count [reveal the loss](../ledger-damage.md), and the store is quarantined.

**Cost.** Each write also updates the digest and the count, and each opening reads all rows. [Ledger damage](../ledger-damage.md) has the design.

**Test.** `TestDamagedStoreIsCompleteOrQuarantined` and `TestPowerLossKeepsEveryAcknowledgedEntry` in `internal/ledger`.
