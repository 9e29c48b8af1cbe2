# The fault test with seals and evictions

## Problem
Seals, evictions, ledgers and the new delivery path had been tested one at a time. `audit.toml` was extended to cover them together, without
changes to the product by its author. **The test still fails: its last run has no violation, but 47 failed calls.**

## Schedule
Data nodes 1 to 6 form the zones {1, 4}, {2, 5} and {3, 6}, and node 7 is a gateway. Each has 4 cores. Seven workers have 8 cores each: four for siblings and
one for the probe. A restart after a power loss has no runtime directory.

| Seconds | Fault |
|---|---|
| 10-15 | 7 is cut off from 1-4; 1 is paused |
| 20-25 | What 3-6 send to 7 is lost; 4 is killed |
| 29-34 | 7 is paused; 5 loses power |
| 37-54 | The disk of 3 is limited to 50 operations/s |
| 43-48 | 1 and 4 lose power |
| 56-58 | 2 loses power, and returns with its data directory of second 5 and its current ledger |
| 62-104 | Every node is capped at 75 Mbit/s, and from second 68 at 210 |
| 72-92 | 3 and 6 are cut off from nodes and devices |
| 108-115 | 5 is killed; 6 is killed at 110 and restarts at 111 |
| 119-122 | 6 loses power and returns with no data or ledger |
| 128-134 | 1, 4 and 7 are cut off from the other nodes |
| 136-142 | 2 is paused |
| 147-156 | All nodes lose power |

A pass needs no violation, failed step or failed call, every group verified, every lockout and seal within 20 s, and a healthy cluster
at the end with no shard fenced. It includes no restore and no upgrade.

## Results
One run each, on different hosts, so small differences mean little. With `segment_age` of 10 s the test also covers segments, and is harder.
The default of 5 min writes none. **The step from 463 to 192 is that setting, not a change of the product.**

| Run | Commit | `segment_age` | Violations | Failed calls | Slowest lockout |
|---|---|---|---|---|---|
| 1 | cc9c25e | 5 min | 25 of P7 | 1,121 | 15.5 s |
| 2 | 7b3a1fb | 5 min | 12 of P7 | 653 | 31.2 s |
| 3 | dee4a3c | 10 s | 0 | 295 | 13.3 s |
| 4 | 84fedd9 | 10 s | 0 | 7,788, and 180 of the probe | under 20 s |
| 5 | 7a461c8 | 10 s | 0 | 3,402, and 3 of the probe | 13.8 s |
| 6 | c704a34 before a rebase | 10 s | not checked | 463 | 13.4 s |
| 7 | c704a34 | 5 min | 0 | 192 | 15.2 s |
| 8 | a907298 before a rebase | 5 min | 0 | 68 | 13.3 s |
| 9 | c456687 | 5 min | 0 | 47 | 12.4 s |

Runs 3 to 6 recorded more attempts than the simulator normally does. In runs 5 to 7 it discarded the unsent requests of closed connections, which
lightens the load. Run 3 quarantined segments, and run 4 had 24 failed steps. A pass also needs 95% of the offered messages: run 7 had 93%, and runs 8 and 9 97%.
The slowest lockout of runs 6 to 9 was reported as all nodes lost power for 9 s.

## The gaps
In runs 1 and 2, all gaps cover four messages that stolen devices sent through the raw API.

1. **A message before its epoch's deposit** (18 and 5 gaps). The service accepts it from a client that cannot deposit. The next sender has
   already consumed its key, we infer, so the deposit lacks it and evicted users report a gap.
2. **Two stolen devices of one user** (7 gaps in each run). They sent within 10 ms under different generation IDs, and nobody read the second message. We infer
   that they used one generation, since a stolen device that has no leaf index for the derivation epoch sends a random ID, which the service cannot verify.
   The same race with an honest sibling's message would lose that message.

Tests confirmed both causes. `eviction-escrow.md` and `duplicate-messages.md` have the fixes. The checker had excused the first kind where
only stolen devices sent in the epoch, and no longer does.

In run 7, gaps of the kind `malformed_commit` covered 6,227 deliveries, against 95 in run 8. Two hot groups accepted 115 messages before their
repairs had replaced the locked-out leaves. P7 excuses that, but it is a loss.

## The failed calls
A call fails after 60 s. Most failures began between seconds 45 and 75, before or in the period of full links.

| Run | Cause | Change |
|---|---|---|
| 1 | Each leaf update needed an epoch of its own | `reservations.md` |
| 2, 3 | Senders and committers lost every epoch of a busy group | `contended-groups.md` |
| 2 | The lockout of 31 s: a deposed leader's heartbeat made a verified disk count as old | `old-disks.md` |
| 4 | Revocations, about one a second, preempted ordinary requests nearly all the time | Preemption takes at most a tenth of the time |
| 4 | Gateways started the newest request first, so old ones expired | They start the oldest call first |
| 4 | A catch-up that the quorum needed waited in the bulk lane | `old-disks.md` |
| 5 | Acknowledgements waited 1 to 3 s behind fetched records, on one socket from the leader to each gateway | Calls with large replies have a lane of their own |
| 5 to 7 | Node 1 led 11 to 13 shards on a full link, and node 2 one or two | The group shards of an unavailable leader are spread by count |
| 7 | A send that had waited 40 s for a repair queued for another 14 s, and the group was sealed again | A request's age counts from the start of its send or commit |
| 8 | One device's 17 leaf updates starved in a group that was sealed for most of 36 s. We infer that changes of leader reset its position | Older operations pass recent arrivals in the commit queue |

The failed steps of run 4 were control probes so late that their sender had been revoked meanwhile. The simulator now accepts that one error.

## What remains
- **One Add in run 9** lost every epoch for 60 s, in a small group that is offered about 9 commits a second and takes one or two on full links.
- **One eviction with a sibling online**, in run 9. That sibling's first commits came 4.2 s after a report in second 96, and it lost an epoch in ten groups.
  We did not trace the delay.
- **Reconnects: 46 of the 47 failures of run 9.** The simulator reconnects a device only when it has no call in flight, and counts a failure if that
  takes 60 s. No request is sent. A device's calls overlap for that long if it is busy or its group stays sealed. The rule is unchanged.
- **Segments.** A replica that lacks segments does not lead. Node 2 applied the log, deleted the records and then had to download them again
  as segments, which did not finish while the links were full. Copying for two replicas at a time did not change that. It could build them from its own records.
- **Latency on full links.** In run 9 the probe's median reached 8 s and its maximum 32 s. Its p99 was normal at seconds 116 and 167, where the goals are
  108 and 166. One lockout in that period took 5.4 s, where the goal is 3.
