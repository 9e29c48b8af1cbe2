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

### Bounding the rows of a cold load

One delta for each epoch left up to 650 rows between the snapshots of a 2,000-member group (by
calculation), each in another block. Every 16th delta now spans 16 epochs and every 256th spans 256,
so a load reads the snapshot and at most 15 rows for each level (`TestLoadingAnEpochReadsFewRows`). The
number of reads is logarithmic; the bytes, read sequentially, are still linear in the group's size.

Writing no snapshot for a growing tree first made a cold commit in 5,000 members take 15 ms: a delta
is decoded and indexed eagerly, a snapshot lazily. A commit that multiplies the size by 16 now writes a
snapshot. Cached and cold admission then take 96 and 104 µs for 2 members, 129 and 192 µs for 50, 321
and 569 µs for 500, and 2.0 and 4.5 ms for 5,000 (one run).

## The cache of heads and members

On separate machines at a quarter of peak traffic, reading member rows took 13.5% of a node's CPU,
over half of it for subscriptions. Those reads held the lock that excludes Apply. There were three faults:
the budget was divided by the cluster's shards instead of the node's, only users who had sent were
cached, and reads never filled the cache.

Every replica now keeps the head and the hashes of all members of a group, in about 450 bytes for a mean
group of 12 (heap profile). Sends, subscriptions and the authorization of most fetches read nothing. Only the cache
lookup excludes Apply; a miss reads a snapshot, and its result is cached if no eviction happened meanwhile.
Subscriptions fell from 7.7% of the CPU in that profile to 1.0% in a local run with the same ratio of
reconnects to messages. Total CPU in that lightly loaded local run did not change (24.9 against 25.1 s, one run
each): system calls dominate it.

A larger tree cache is harmful. With 768 MiB of decoded trees, a garbage collection took 0.3 to 1.1 s
and 8% of four cores; with 128 MiB, 47 to 157 ms and 4% (`benchmarks/state`, 900,000 memberships, one
run each). Trees therefore get at most 128 MiB.

Not built: sending the leader's view of an uncached group with the command, so that no replica reads it
in Apply. Each replica still makes three reads for the first message of such a group, which matters
after a restart and when a node's groups exceed its cache. Blocks of 4 KB instead of 16 KB gained
nothing at 2.2 million memberships (30.4 against 27.8 CPU-seconds for the same requests, one run each).

A message more than 2,048 records behind made the leader read all those records to look for a
duplicate, so a backlog in one group sustained itself. The cache now keeps 4-byte fingerprints for at
least twice the longest lag that it has seen, up to 65,536 records, and the leader searches those.

## Fetches after the loss of a node

With 48,000 online devices on three machines, killing one node left 28,000 goroutines of another
waiting for a fetch worker, each with a 16 KB stack. The 10 s profiles around that time show 6 to 7 core-seconds of
garbage collection, half of it in assists, which delay every goroutine that allocates. A stall of about
a second and elections fell in the same interval; the collector is the likely cause, but no trace proves it.
Queued fetches now have no goroutine and use at most half the cores, and head queries allocate outside
the lock that excludes Apply.

The same run with this queue and the smaller tree cache, but also with changes to the gateways, had
fewer than 1,700 goroutines and 0.1 to 0.8 core-seconds of assists in each 10 s after the kill. The
restarted node spent about one core in Apply on uncached groups, and half a core on heads once it led shards.

## Fences of groups that are never created

The next epoch deletes a group's fences, so those of a refused creation stayed for ever. Deleting them
after a delay is not enough for I5: a delayed reply to `ResolveJoin` could close the intent of a later
copy of the same request. The intent of a creation therefore includes the shard's clock, and Apply
refuses a creation whose clock has passed the retention cutoff. The fences expire with the records.

## The clock of retention

Dating records by the wall clock would let one forward jump on a leader delete acknowledged messages
on every replica. Each shard has a counter instead, which its leader advances through the log by the
time that it has slept. Downtime and the time spent deleting do not count, so a record is kept for at
least the retention period. The cost is one log entry a minute for each shard.
