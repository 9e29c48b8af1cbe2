# A disk that stalled just after an election stopped its shard

**Found by** an independent model tester of storage, with strace.

**Symptom.** The shard had no leader for as long as one of its three disks was stalled.

**Cause.** The winner's heartbeats prevented another election. Only an established leader handed over, and it became established by syncing its first entry.

**Fix.** A Raft leader that is not established and cannot lead transfers to a voter that has that entry. There is no cost.

**Test.** `TestLeaderWhoseFirstSyncStallsHandsOver` in `internal/cluster`.
