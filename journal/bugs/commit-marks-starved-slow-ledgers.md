# Commit marks starved the ledgers on slow volumes

**Found by** an independent model tester of the [synced commit mark](rollback-of-the-last-second.md), which introduced it.

**Symptom.** With 700 ms for each write on two or three of three ledger volumes, 3,000 groups and 120 messages a second, `Revoke` failed after 66 s in five of five runs.

**Cause.** Under load the marks were synced without a break, although no leader waited that long. We infer that the ledgers' own syncs queued behind them.

**Fix.** After a write of over 1 s, the writer pauses for eight times as long, and at most 15 s. The same reproduction then took 9.6 and 18.0 s with two slow volumes, and 18.2 and 21.1 s with three. No call failed.

**Cost.** That volume stores no mark during the pause. If all of a shard's volumes pause, each write waits 1 to 2 s, and a rollback by hand into that period can go unnoticed, as during the slow write itself.

**Test.** `TestMarkWriterLeavesASlowVolumeToTheLedgers` covers the pause. The reproduction needs a file system with slow writes, and is not in CI.
