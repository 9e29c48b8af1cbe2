# With all ledger volumes failed, a shard applied one batch for each round trip

**Found by** an independent model tester of the nodes, in checking the [synced commit mark](rollback-of-the-last-second.md).

**Symptom.** With 100 messages a second and a round trip of 100 ms between the nodes, 396 of 500 sends timed out after 10 s.

**Cause.** When no voter could sync a mark, each queued batch asked the voters again, in series.

**Fix.** One failed request covers all batches up to the requested mark. The slowest send then took 0.4 s.

**Cost.** Those batches get no second attempt at a durable mark.

**Test.** `TestFaultFailedLedgerVolumesLimitMessageRate`.
