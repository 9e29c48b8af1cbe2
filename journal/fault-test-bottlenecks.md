# What limits the fault test on one machine

**Problem.** `TestHeldAudit` had 1,109 failed calls at release 0.3.0, and 41,247 in one run at d77747c9. **It still fails**: [performance](../docs/performance.md#faults-and-full-links) has the figures.
Unless stated, the runs below alternated on an otherwise idle virtual machine with 32 AMD EPYC cores without AVX-512 IFMA. Each node's metrics and each process's CPU time and disk writes were sampled every 2 s.

## Wrong guess: a regression
We suspected the fair queues, the archive, and a higher CPU cost of each operation. The first 111 s of the test, three times each, show none of that:

| | 0.3.0 | d77747c9 |
|---|---|---|
| CPU seconds that the host withheld | 646; 7; 880 | 11; 2; 753 |
| Thousands of messages acknowledged at the last progress line, in seconds 106 to 111 | 361; 373; 294 | 376; 398; 341 |
| Cores in seconds 10 to 60 of the undisturbed runs: worker; siblings; nodes | 7-8; 9-11; 6-7 | 7-9; 9-11; 6-7 |

With withheld CPU time either build fell behind, mostly before the links were capped. Whether that explains the 41,247 is unknown: its host's figures were not kept, and the last minute was not compared.

## The siblings saturated the nodes' disk
Up to 198 sibling processes wrote 140 to 190 MB/s to the disk that holds all volumes, and spent a third of their CPU time in SQLite's writer. A log sync took up to 100 ms.
Node 2 must sync its restored directory before it serves, so it began to catch up in second 62 instead of 58, just as the links were capped.
When node 3 was cut off in second 72, the 13 shards of nodes 1 to 3 needed that replica, and committed little or nothing for 8 to 16 s.

| Option | Verdict |
|---|---|
| Put the stores on a file system in memory | It changes the test, and removes the syncs from a measured revocation |
| Write less in the SDK | The delay of a write bounds the life of consumed secrets on disk. Not tried; a device in these groups still writes 1 MB/s |
| A sibling outside its own revocation buffers its writes in memory | Chosen. It sends and receives the same, and its revocation writes to SQLite as before |

With that change alone the mean log sync is 2 to 4 ms until second 120, and a send takes 30 to 90 ms at the gateway in seconds 12 to 60, instead of 70 to 500. Node 2 catches up from before second 60, and node 1
applies 1,100 to 2,300 commands a second in seconds 72 to 84, instead of 0 to 1,300 (two runs each). This removes a disturbance by the simulator, and is no gain of the product. The siblings in their revocations still write up to 200 MB/s and take up to 14 cores.

## Leaf updates in hot groups
In a stream of revocations, updates are served only in a hold, about once in 13 s. Traces of one group's scheduler in virtual time, at round trips of 1 s, showed four ways to waste one.

| Observation | Change |
|---|---|
| A turn was given 69 Updates and covered 48, since a commit changes each leaf once. A user's fourth device needed four holds | A sibling's update ends a call that began before its epoch. The request for a proposal follows a read barrier, which shows that. Seven devices needed 7 commits, and now 2 to 5 |
| A new leader collected 2 Updates. Thirty older calls returned a moment later, and were not asked | They join the collection in its first 2.5 s |
| The collected commit arrived just as a message's hold ended, and lost to a refresh | The hold includes that turn |
| The first commit to reach a new leader counts as a turn, which resets every update's lost time | Ignoring the first 5 s made isolated revocations wait in `TestIsolatedRevocationsWaitForNoOverloadedUpdate`. Dropped |

| Whole test | With the siblings' buffer | Also the first three changes |
|---|---|---|
| Failed calls | 5,559; 3,008; 1,797 | 3,498; 2,241; 1,222 |
| Of those, updates in the group with 40 commits a second | 1,600; 1,036; 314 | 1,196; 478; 214 |
| Slowest revocation; lockout, s | 43, 35, 40; 25, 15, 19 | 41, 34, 44; 12, 9, 23 |

Each pair improved, but the ranges overlap, and the first run lacked 127 CPU seconds. The changes were separated only in virtual time, and **none shows a gain there by itself**.
In `crashing_leaders` a fault every 9 s ends most holds:

| Failed updates | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 103 | 124 | 13 | 55 |
| The first change | 91 | 107 | 0 | 83 |
| The first two | 162 | 159 | | |
| The first three | 56 | 192 | 60 | 3 |
| All four | 2 | 184 | 45 | 34 |

Another run of seed 1 before the changes had 257. With the first three, the slowest revocation took 10 to 17 s instead of 8 to 12, and the slowest send in a sealed group 12 to 27 s instead of 11 to 16.

## What remains
Over three quarters of the failed calls are in the five hot groups and the two busiest small ones. Most begin in seconds 60 to 130.

- **Node 1 leads 10 to 13 of its set's 13 shards in seconds 48 to 84**, in three of the four runs in which we looked. Node 3 counts as slow and node 2 is behind, so node 1's link limits half of the shards while others are idle.
  We did not trace that. Some shards may still wait for node 2, and a transfer needs 2 s without a missed heartbeat, which a full link may never give.
- **The worker has a backlog of about 80,000 jobs from second 105 on.** It gets 6 to 7 cores, below the siblings' priority. A hot group then accepted no message for up to 80 s:
  its senders were refused for a seal or an old epoch in turn.
- **4 to 5% of the calls are superseded**, we infer because a delayed Add or Remove leaves their sender outside the group. That alone nearly exhausts the 5% of messages that may go unserved.
- An update still needs an epoch that lasts two round trips. A signed Remove and Add of the own leaf, which any commit could carry, is [not built](scheduler.md#policy).
