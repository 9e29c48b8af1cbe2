# Slow syncs on all ledger volumes left shards without leaders

**Found by** an independent model tester of the nodes, in checking the [synced commit mark](rollback-of-the-last-second.md).

**Symptom.** With 2 s for each sync on every ledger volume, `Revoke` failed after 60 s, and 3 or 4 of 9 shards had no leader. Before the synced mark, the revocation took 6.2 s.

**Cause.** A mark waits for the running sync and then for its own. After 3 s the applier counted as stalled, and the leader handed over. Its successor's first entry needed a mark too.

**Fix.** A leader waits 1 s for any voter's sync, and then applies all batches that the requested mark covers. A batch thus waits for at most two timeouts.

| Each sync, in 150 groups, one run each | Revocation before | After |
|---|---|---|
| 2 s | Over 60 s | 11.9 s |
| 3.2 s | Over 60 s | 14.0 s |
| 2 s, one replica | 34 s, and 63 of 100 sends failed | 12.0 s, and none failed |

**Rejected, untried.** Not counting the wait as a stall leaves requests that wait for several marks beyond their timeout of 5 s. Skipping the wait until a sync succeeds again needs state, and
acknowledges more entries without a mark.

**Cost.** While all of a shard's ledger volumes are that slow, each write takes 1 to 2 s, and a rollback by hand after a power loss can go unnoticed, as with failed volumes.

**Test.** `TestFaultSlowLedgerVolumesStopShards`.
