# A recovery needs another step (open)

**Found by** an independent model tester of the ledger fixes. It loses no data, and no fix has been tried.

| Symptom | Cause | Expected failure |
|---|---|---|
| After a mistaken start on old data directories, the right ones are fenced until `resume` | By reading: `is_ahead_of_data` stays in the ledger, and does not say which entry was missing. Clearing it is not enough: the old replicas overwrite the commit marks with later terms, and a shard that had lost nothing serves and advances its ledger | `TestFaultRightVolumesAreFencedAfterAStartOnOldOnes` |

**Cost.** None: there is no fix.
