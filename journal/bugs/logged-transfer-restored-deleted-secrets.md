# A logged transfer restored deleted secrets

**Found by** an independent model tester of key handling.

**Symptom.** After a sibling's inner resync, a store and the logs decrypted messages whose keys the device had deleted.

**Cause.** The transfer stays in the account's log, with every unconsumed secret. Its key came from the inner epoch's exporter secret, which
each store kept for up to 28 days.

**Fix.** A device deletes that exporter secret when it has read a transfer. It keeps it in memory for 5 s, for siblings that answered at the
same time. A one-time key would change the format, which siblings of 0.2.0 must read. An inner commit after each transfer would make copies
of a store resync without end.

**Cost.** A later transfer in the same inner epoch is ignored. A store of an earlier release keeps the secret until the next inner commit.

**Test.** `TestStoreCannotOpenAProcessedTransfer`.
