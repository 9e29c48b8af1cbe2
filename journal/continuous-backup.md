# A backup that is a second old

## Problem

A restore lost every message since a full backup, which at scale would have taken 11 hours to make.

## Decisions

**A log of its own, not the chunks.** The first design put all entries into the chunks that revocations wait for. A chunk would then have had up to megabytes, and a backlog
after an outage would have preceded the next acknowledgement. Separate objects double the writes of a busy shard, to two a second, and no request waits for them.

**Objects are numbered, not named by Raft index.** A rollback uses indexes again. Names of term and index would need a search for the newest history. With create-if-absent on the next number, the log
cannot fork, and the head names the snapshots. A leader continues the head only if its Raft log has that term and index. That one test covers compaction, rollbacks and a new cluster.

**The log continues during a bridging snapshot.** Waiting for it would let the Raft log be compacted again, without end under load.

**Replicas retain entries for the backup as for an absent voter.** That took one `min` in the index that heartbeats already carry, and inherits its bounds on the disk. Without it, a truncation
drops entries of the last second, and each would cost a snapshot.

**A snapshot is due when the replay costs more,** counting 16 KiB for each object and at least 64 MiB, or after a day. Daily snapshots alone would leave 86,400 objects for each shard to read.

**A recovery plans from listings.** The nodes load different shards, and must agree on the last entry of each. So a damaged object in the middle is an error until the operator deletes it. Reading everything
on every node first would avoid that step, at 128 times the traffic. A damaged snapshot needs no agreement if the log continues the previous one: both lead to the same rows.

**The leader deletes.** A lifecycle rule alone would have kept expired messages and recovery entries for 90 days, and three times the bytes.

**`backup create` stays.** It was to be deleted. But the archive now has the only copy of old records, and this is the only copy that needs no archive.

## Cost

On one machine with a load average of 70 to 180 from other work, so only CPU time and bytes mean much. Three alternating pairs each, against the commit before the backup.

| | Before | With the backup and archived segments |
|---|---|---|
| `headline` reduced to 600 users, 400 messages a second and 15 revocations of 150 groups: server cores | 2.08, 1.45, 2.00 | 1.90, 1.54, 1.70 |
| Memory of three nodes, MB | 1,415, 1,374, 1,419 | 1,564, 1,437, 1,592 |
| Most threads of a node | 38, 40, 38 | 39, 39, 42 |
| Median from `enforced` to `acknowledged`, ms | 15, 61, 16 | 18, 70, 35 |
| Median until done, ms | 334, 676, 364 | 387, 907, 582 |
| The backup's lag: median; maximum, s | | 0.9; 1.3 |
| `throughput -rates 1000 -bytes 20000 -segment-age 10s -duration 50s`: CPU for a message, µs | 1,904, 2,050, 2,132 | 2,266, 2,215, 2,049 |
| KB written for a message | 220, 190, 183 | 211, 203, 205 |

Done was later in all three pairs. The machine was busier in each of those runs (86-89% against 78-86%), and the probe was slower in the same proportion, so that is unresolved.

## Wrong guesses

An independent model tester found these. A node with the wrong archive moved its segments there and deleted the files. The first snapshot of a cluster has no predecessor, so one damaged part stopped
the whole recovery although the previous cluster's backup was intact. A fallback to that cluster printed no warning.

## Not done

A leader reads back only one random object a minute, so most damage is found by the recovery. Uploads are outside the link's budget: only their concurrency, and a snapshot's rate, are bounded.
