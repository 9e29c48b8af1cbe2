# Stored group state and retention

## Trees

The leader needs the current tree for admission, and a joiner needs the tree of the epoch that added
it, up to 30 days later. A tree of 2,000 members is 854 KB, so it cannot be stored for each epoch.
Each commit stores a delta, and a snapshot replaces the delta once the deltas since the last snapshot
outweigh it. Followers store these bytes without decoding them. Only leaders cache decoded trees, at
a measured 470 bytes for each member.

`go test ./internal/group -bench AdmitCommit -cpu 1`, one run on a busy AMD EPYC, for a path update
in a tree with a blank interior:

| Members | Delta | Admission, tree cached | Admission, tree loaded from a store in memory |
|---|---|---|---|
| 2 | 482 B | 98 µs | 101 µs |
| 50 | 1,032 B | 129 µs | 183 µs |
| 500 | 1,362 B | 365 µs | 785 µs |
| 5,000 | 1,802 B | 2.4 ms | 5.8 ms |

A key for each tree node would make a cold load logarithmic too. It was not built: it multiplies the
keys of every commit by the tree's depth, to save at most 3.4 ms once for each cache miss.

## The clock of retention

Dating records by the wall clock would let one forward jump on a leader delete acknowledged messages
on every replica. Each shard has a counter instead, which its leader advances through the log by the
time that it has slept. Downtime and the time spent deleting do not count, so a record is kept for at
least the retention period. The cost is one log entry a minute for each shard.
