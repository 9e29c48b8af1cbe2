# Old records outside the Raft snapshot

The files are now [in the archive](#in-the-archive). The copying between nodes that the sections before that describe is deleted.

## Problem

A shard's snapshot held 30 days of records, so a rebuilt replica voted only after copying them all:
15 hours for 2.7 TB, by extrapolation. Expired records also stayed on disk until Pebble happened to
compact them. `message-storage.md` had rejected segments as a way to save CPU. They return for these two reasons.

## Decisions

**To Apply, archiving is expiry after minutes.** Apply already coped with expired records, and sent an
old cursor to a search outside the apply loop. So no command changed, and Raft logs of format version 1
replay as before. The same rows move that expiry deletes: records, Welcomes, and the epochs before the last
checkpoint. Moving records alone would have left a state that grows with every commit.

**The leader writes the file and the others copy it.** Every replica could build the file itself and save
a second transfer of each record. But a rebuilt replica needs the copy anyway, and files would have to be
identical across versions of the program. One mechanism serves replication, rebuilds, repair and backups.
A quorum syncs the file before the command that deletes the rows is proposed.

**The index is logarithmic.** A shard has about 8,600 segments after 30 days. These were compared on paper:

| Finding a group's segment | State for each group | Reads |
|---|---|---|
| A row for each group and segment | Up to 8,600 rows: history again | 1 |
| A filter in each segment | None | Up to 8,600 |
| Each segment points to the group's previous one | One pointer | Up to 8,600 for an old cursor |
| Ranges that merge four at a time (built) | At most 21 ranges | At most 7 |

**A read opens the file each time.** That takes 42-43 µs for a segment of 32 MiB in the page cache
(`BenchmarkSegmentRead`), and needs no cache of descriptors. A page of a fetch stops after 64 such reads.

**A missing segment must not stop a refresh.** A replay that needs one is answered like a backlog above the
replay limit, so the sibling resyncs.

**A leader reads a missing segment from another replica.** At first such a replica did not lead. On full links its copies never finished, so
the other nodes led its shards too ([fault-test.md](fault-test.md)). Building the file from the replica's own records would save the second transfer,
but would not help one that received a snapshot or lost a file. A remote scan covers all three, in pages of 64 KiB.

## Rebuild time

`benchmarks/throughput -rates 4000 -bytes 2000 -cores 2 -groups 20000 -warmup 1s -rebuild-after 35s`, with
`-duration` 20, 70 and 200 s. `-segment-age 1h` keeps all records in the state; `10s` moves them. One run each, on a
busy 32-core machine, at the default transfer rate:

| History | Without segments: votes | With segments: votes | With segments: healthy |
|---|---|---|---|
| 0.2 GB | 2.5 s | 1.0 s | 2.6 s |
| 0.6 GB | 7.0 s | 0.9 s | 6.0 s |
| 1.7 GB | 17.3 s | 0.9 s | 14.6 s |

Release 0.3.0 voted after 0.8, 4.0 and 0.9 s with those three histories. The second run had a load average of up to 190; repeated, it took 1.0 s.

## Freeing the disk

`-retention 150s` reports a node's disk every 30 s while 0.6 GB of messages expire. In the first run the last segment stayed for 66 to 96 s too long. The shard's clock
advanced by the whole seconds of an interval of 1.5 s, so it ran at two thirds of the real rate. The default interval is a minute, and the tests' was a second, which hid that.
The interval is now truncated. In two further runs the segments were gone in the first sample that came over 2 s after the expiry, at 18 and 32 s.

The state held 45 MB of live rows, and stayed at 45, 239 and 107 MB in the three runs. A forced compaction waits until half of the store is deleted, and for 50 times the duration of the
previous one; we did not establish which of the two applied. So an idle node can keep copies of archived records beyond their retention, until writes cause compactions.

## CPU

`-rates 15000 -cores 2 -groups 50000 -warmup 25s -duration 44s`, three alternating pairs. The machine's load
average was 49 to 179, so latencies were useless and totals are noisy. In the last run the nodes were starved and batched more.
The storage figure is from one node's profile: apply, flushes, compactions, archiving and the scrubber.

| For each message | Without segments | With segments |
|---|---|---|
| All three nodes, µs | 126, 134, 126 | 168, 160, 116 |
| Storage on one replica, µs | 9.3, 10.9, 9.3 | 17.0, 18.9, 15.1 |
| Bytes written | 3,579, 3,590, 3,591 | 5,088, 5,300, 4,862 |

Segments cost about 7 µs on each replica, or 0.85 cores at 40,000 messages a second. Half is the leader's scan and
half is the deletes. The runs without segments are too short to pay for expiry, which reads and deletes each record on
every replica, so the difference after 30 days should be smaller. With the default age, a run shorter than 10 minutes pays for neither.

Wrong guesses, one run each, as the share of a node's CPU that compactions took:

| Version | Share |
|---|---|
| A forced compaction of each shard that had deleted half its size. Shards share their newest tables, so each rewrote the others' data | 26-29% |
| One for all shards, for at most 2% of the time; blob files rewritten at 50% garbage instead of 25% | 8% |
| Also without Pebble's tombstone-density compactions, which were 98 of the remaining 106 (kept; three runs) | 1.5-3.2% |

Not tried: one range deletion for each group instead of a deletion for each record.

## Limits

Escrow deposits and the history of a member's joins stay in the state until they expire. If all replicas lose a
segment, a commit or message retried from its epochs gets `UNAVAILABLE`, because the leader cannot exclude an earlier copy.

## In the archive

Copying a full node's segments took 9 hours, by extrapolation, and needed an inventory, a quorum, remote scans and rules for former members.

| Decision | Rejected |
|---|---|
| Objects of 2 MiB, in frames of 32 KiB that are encrypted separately | One object needs the whole segment in memory several times. Whole-object encryption allows no range read |
| Keys have the cluster's ID. A recovery writes the previous owner into the rows | Shared keys would let a trial delete production's segments. Copying them makes a recovery take hours |
| Each node uploads its own old files, under the key that the row implies | A command that marks a segment as moved would change the state. The cost is that every replica reads each segment back |
| Blocks of 32 KiB, so a cold read takes two requests | Pebble's 4 KiB blocks have a second index level, and took three |
| The writer keeps its file as a cache | With only a cache in memory, nearly every device that had slept for ten minutes caused requests |
| A worker is replaced while it waits for the archive, and a refresh's replay reads no segment | A time budget for that replay would save some resyncs, but make a revocation's duration depend on the store |
| An accepted loss expires the earlier segments only for the read that meets it | Removing all earlier ones was simpler, but an archive rolled back by an hour would have cost 30 days |

The first version could only wait for a lost segment, which an independent model tester showed to block a device for the whole retention, even after `--new-archive`.

`throughput -rates 1500 -bytes 20000 -cores 2 -groups 2000 -segment-age 10s -rebuild-after 35s`, one run each, at a load average of 70 to 140:

| History | Votes | Healthy | Healthy before |
|---|---|---|---|
| 0.6 GB | 0.9 s | 1.7 s | 6.0 s, in the earlier runs above |
| 6.1 GB | 0.8 s | 1.1 s | |

The disk had no room for 20 GB. The second run's sends had a p99 of 12 s, while the nodes wrote 390 MB/s to the shared disk. At two thirds of its rate, the p99 was 47 to 963 ms before this change and 75 to 478 ms after it.

A second attempt at 20 GB, with 1,200 messages of 50 KB a second, stopped at 13.5 GB of segments, before the rebuild, for lack of space: the nodes' states and the backup's latest log took 9 GB more.

Not built: reading a group's next segments in parallel. From a cold leader, a week of a group that is in every segment takes 4,000 requests in series, or two minutes at 30 ms each.
