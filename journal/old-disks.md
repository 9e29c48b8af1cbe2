# Old and empty disks, and failover

Raft assumes that a replica keeps what it acknowledged. I8 covers a disk that has not.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Who picks a Raft ID? | The leader, with the replica created by the first snapshot. A delayed snapshot from a paused leader could recreate a promoted voter on an erased disk. | The storing node draws it at random, so it is lost with the disk. |
| How is a cluster created? | A bootstrap flag, which an erased node would obey again. A stored nonce, which a restored disk would present again. | The first IDs exist only in process memory until every initial member has offered one. |
| Which term does a rebooted replica take? | The highest term seen. The leader's match index could then exceed the old log, and a heartbeat would commit entries that diverge. | One more, which costs an election per shard. The deposed leader campaigns at once. |
| When may the high-water mark be written again? | At start-up. A second restart would then trust the old disk. | After each replica's lower trust is durable. |
| What happens to old or corrupt data? | Deleting it: it may be the last copy. | It is kept until a quorum replaces the replica. Corrupt files are quarantined. |

The price is availability: with three replicas, a reboot beside a dead or empty node stops the shard.
The first version of `TestRandomFaults` drew that combination and expected recovery. The expectation
contradicted I8, because the rebooted disk cannot be told from an old one. The combination is now
`TestRebootBesideAnEmptyDiskWaitsForTheOperator`, and a random round either loses a disk or reboots nodes.

## Found while testing

- A crash before every file operation showed that a renamed segment can survive under both names, which
  later failed the reuse of a spare file.
- One of 100 random seeds left a shard without a leader after a single disk loss. The state suggests this
  order: the removal of one of four voters was committed, the removed replica deleted itself, and a second
  lost its disk. The two survivors did not know that the removal was committed, so they still needed three
  votes. Now an applied change is durable, a leaderless replica learns it from any other, and a removed
  replica stays until every voter has applied its removal.
- An operator's connection never refreshed its topology, so it could not follow the placement shard.
- `TestStalledDisks` saw a write acknowledged with two disks stalled. The fault injector was wrong:
  Pebble's `errorfs` returns recycled files unwrapped, so those syncs were not stalled. The test now wraps them.
- Reading the code showed that snapshots waited for an established leader, whose first entry may itself
  need a snapshot to reach a quorum.

Each of these planted bugs failed a test in `internal/cluster`:

| Planted bug | Failure |
|---|---|
| Trust any disk | Stale reads in the old-disk test |
| No vote floor after verification | Stale reads |
| No log sync | The power-loss test times out waiting for the expected status |
| A read barrier without a quorum | A partitioned leader confirms a read |
| No cache reset after a snapshot | Replicas differ |

## Review of the changed tests

A model that wrote neither the code nor the tests checked the changes above.

| Change | Finding |
|---|---|
| `TestStalledDisks` | Stricter: the assertions are the same, and more syncs are stalled. |
| `TestRandomFaults` | The first version was never committed, so it could not be compared. I8 does require the wait, and the new test asserts both the wait and that nothing is lost. A reboot beside a lost disk is now covered by scripted cases only. |
| The tests' wait timeout, raised from 20 s to 90 s in c2aeb98 | No assertion about data depends on it. With 20 s, the package passed three runs with 12 random seeds each. |

## Failover

Heartbeats are 100 ms apart and the election timeout is 0.6 to 1.1 s. A second timeout would exceed the
goal of 1.5 s, so the better of two colliding candidates retries at once. A follower that misses a
heartbeat also probes the leader's node, and campaigns if the connection fails.

The slowest write at 3,000 writes/s, in three runs on a loaded machine, took 173, 129 and 233 ms after
SIGKILL, and 851, 1,024 and 1,036 ms after SIGSTOP, where only the timeout applies. No saturated run had
an election, at load averages up to 90.

## A restored directory was not durable

On separate machines, a node started on a directory restored with `cp -a`, caught up and acknowledged
writes. A power loss of all nodes a minute later left its `format.json`, two log segments and several
tables empty: it had synced only the files that it wrote itself. It could not start, and 8 shards waited
for it (I8). Every earlier test had restored a disk that was already durable. A node now syncs the log,
the state and their directories when it starts (`TestRestoredDirectoriesSurvivePowerLoss`).

Segments were left to the first scrub, which synced only those that the flushed state listed. With `segment_age` at 10 s, 24 that the log added were empty
after the power loss, and were copied again. The scrubber now first syncs the whole directory.

## Replicas that were replaced needlessly

In `fault-test.md` a lockout took 31 s although no outage lasted over 9 s. The guesses were reconnect backoff and lease recovery. But four shards had no
leader for the whole partition of a zone: they had two voters, and a snapshot for the third was crossing a full link.

| Fault | Fix |
|---|---|
| Verification accepts an old disk under a later term. A heartbeat of the leader that this deposes then showed entries that the disk lacks, and marked it stale. That hit 4 of 13 replicas | A heartbeat of an earlier term proves nothing |
| An unverified replica accepts replacement after 100 heartbeats, meant as 10 s. Each round of reads sends one too, so six intact replicas were deleted about 1 s after a reboot | Count ticks |

The next stall came from the lanes. A lagging follower's appends use the bulk lane, and had to leave it before any could use the replication lane. With 4 MiB
for each shard at a tenth of a full link, four shards committed nothing for 10 to 18 s after their other follower was cut off. That cause is inferred from the code and
the rates. Now little is queued there, and it is sent again in the replication lane once the quorum needs it.
