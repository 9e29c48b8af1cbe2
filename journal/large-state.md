# Latency and memory against stored state

## Method

`benchmarks/state` fills a cluster through the public API, with real accounts and the group sizes of
`workloads/peak.toml`. The simulator needs milliseconds per membership, because its members join and
follow their groups. Here one owner adds all members in one commit and nobody joins, which costs the
server 0.17 to 0.3 ms. The trees are therefore blank, and there are no KeyPackage pools. Writing rows
directly would be faster, but would duplicate both state machines' formats.

Each stage times 2,000 sends, 1,000 fetches and 200 commits a second in groups drawn uniformly, the
commits from up to 4,000 groups of each organization. Every sequence and fetched record is checked.

## Results

One node on an idle machine of 32 cores and 128 GB, one run. p50 and p99 in ms:

| Memberships | Messages | State | Send | Fetch | Commit | RSS |
|---|---|---|---|---|---|---|
| 100,000 | 60,000 | 0.13 GB | 4.1, 10.1 | 3.1, 8.0 | 5.1, 12.4 | 0.9 GB |
| 3,750,000 | 1,540,000 | 5.1 GB | 3.8, 10.0 | 3.2, 8.9 | 4.8, 11.8 | 2.1 GB |
| 24,750,000 | 9,960,000 | 38.6 GB | 4.0, 9.9 | 3.2, 8.7 | 4.9, 11.9 | 2.9 GB |

No write stalled, and a restart took 1.1 s. `-fill-timeout` ended the last stage short of 37.5 million.
Three separate nodes with 10 million memberships were flat too: a send p99 of 19 ms against 24 at first.

The files fitted in the page cache in both runs. On a busy shared machine, 8.8 GB raised the p99 of fetches
from 8 to 39 ms and of commits from 11 to 56 ms; whether disk reads or a running compaction caused that
was not established. State far beyond memory has not been measured.

## What it and a fault test exposed

- Compactions copied message bodies, at 10% of the CPU (`message-storage.md`).
- A node that had been down for 20 s under load needed snapshots, and a partition of a second node then
  left six shards without a quorum. Only a leader kept more than 512 MiB of log, and only for a follower in
  contact; the node that led by then had truncated as a follower. A fixed retention of several GiB would
  lengthen every restart, which reads the whole log. Heartbeats now carry the index that all voters have,
  and every replica keeps up to eight times the retention after it.

## A snapshot despite a complete log

`TestFollowerRetainsTheLogForAnAbsentVoter` failed once under the race detector. We guessed that the workload had written past the
retention. It had not: the leader still had the whole log, and sent a snapshot shortly after it was elected again.

Raft answers a message of an earlier term with a `MsgAppResp` of index 0. A leader that already has the new term takes that for the
follower's last index, which precedes its log. We read this in the library and did not trace the message. The replica now drops such a
response unless its term is higher.

| Concurrent runs of the unchanged test, race detector, 32 cores | Failures before (with diagnostic logging) | After |
|---|---|---|
| 16 | 7 | 0 |
| 40 | 40 | 0 |

A restarted replica did not know what the other voters had stored, so it truncated as if all were current. It now assumes that
they need its whole log, until a leader reports more. Recovery also dropped the log's first entry, to learn the term of the base. That is
the entry which an absent voter of a quiet shard needs next, so the term is now stored.
