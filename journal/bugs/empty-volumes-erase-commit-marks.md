# A start on empty data volumes erased the commit marks

**Found by** an independent model tester of the ledger fixes.

**Symptom.** All nodes started once on empty data volumes, and then on copies that lacked the last message. No shard was fenced, and a sequence was used twice.

**Cause.** [`commit-marks`](rollback-of-the-last-second.md) has one slot for each shard, which the empty cluster's replicas overwrote.

**Fix.** A starting node saves the marks of replicas that it lacks in `displaced-commit-marks.json`, and reads its own from both files. A second slot would
have survived only one such start.

**Cost.** One synced file at such a start. It keeps the latest 4,096 marks.

**Test.** `TestFaultStartOnEmptyVolumesErasesCommitMarks`.
