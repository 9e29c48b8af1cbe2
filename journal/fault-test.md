# The fault test with seals and evictions

## Problem
Seals, evictions, ledgers and the new delivery path had been tested one at a time. `audit.toml` was extended to cover them together, without
changes to the product by its author. **The test still fails: its two runs on the final code have no violation, but 836 and 10,323 failed calls** ([final check](#the-final-check-of-030)).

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
| 4 | Revocations, about one a second, preempted ordinary requests nearly all the time | Preemption took at most a tenth of the time, and was later deleted |
| 4 | Gateways started the newest request first, so old ones expired | They start the oldest call first |
| 4 | A catch-up that the quorum needed waited in the bulk lane | `old-disks.md` |
| 5 | Acknowledgements waited 1 to 3 s behind fetched records, on one socket from the leader to each gateway | Calls with large replies have a lane of their own |
| 5 to 7 | Node 1 led 11 to 13 shards on a full link, and node 2 one or two | The group shards of an unavailable leader are spread by count |
| 7 | A send that had waited 40 s for a repair queued for another 14 s, and the group was sealed again | A request's age counts from the start of its send or commit |
| 8 | One device's 17 leaf updates starved in a group that was sealed for most of 36 s. We infer that changes of leader reset its position | Older operations pass recent arrivals in the commit queue |

The failed steps of run 4 were control probes so late that their sender had been revoked meanwhile. The simulator now accepts that one error.

## What remained in 0.2.0
- **One Add in run 9** lost every epoch for 60 s, in a small group that is offered about 9 commits a second and takes one or two on full links.
- **One eviction with a sibling online**, in run 9. That sibling's first commits came 4.2 s after a report in second 96, and it lost an epoch in ten groups.
  We did not trace the delay.
- **Reconnects: 46 of the 47 failures of run 9.** The simulator reconnects a device only when it has no call in flight, and counts a failure if that
  takes 60 s. No request is sent. A device's calls overlap for that long if it is busy or its group stays sealed. That rule has since been replaced: see [checker-coverage.md](checker-coverage.md).
- **Segments.** A replica that lacked segments did not lead, a rule that 0.3.0 deleted. Node 2 applied the log, deleted the records and then had to download them again
  as segments, which did not finish while the links were full. Copying for two replicas at a time did not change that. It could build them from its own records.
- **Latency on full links.** In run 9 the probe's median reached 8 s and its maximum 32 s. Its p99 was normal at seconds 116 and 167, where the goals are
  108 and 166. One lockout in that period took 5.4 s, where the goal is 3.

## Release 0.3.0
The schedule is unchanged. Devices now reconnect with calls in flight, and a revocation causes a [repair](group-repair.md) wherever its device had committed.
One run each, with no violation; runs 12 to 17 had AVX-512. The counts vary widely between runs, so one run proves little, and no change was measured by itself.

| Run | Code | `segment_age` | Failed calls: in the five hot groups; elsewhere | Slowest lockout |
|---|---|---|---|---|
| 10, 11 | 203d89c. The reports are lost | 5 min; 10 s | 4,777 and 1,513 in all | |
| 12 | 18d5517 | 5 min | 884; 0 | 10.3 s |
| 13 | Repairs preempt turns and are all leased; replies pass downloads | 10 s | 932; 1,337 | 12.7 s |
| 14 | Shorter repairs; a held Update blocks no message; rates follow sessions | 10 s | 364; 520 | 11.8 s |
| 15 | Joins are shared; conflicts do not close windows; siblings hedge | 10 s | 9; 0 | 12.0 s |
| 16 | b40353f: a message accompanies its deposit; the link's window tolerates more jitter | 10 s | 79; 3 | 13.2 s |
| 17 | The same | 5 min | 257; 0 | 12.9 s |

One of runs 10 and 11 also had a failed step: an undo's accomplice had no epoch to test. It did not recur and is unexplained.
The port of the schedule to [virtual time](virtual-time.md) passed at 18d5517, so it could not show the causes. The histories of five busy groups did:

| Run | Observation | Change |
|---|---|---|
| 12 | Hot groups accepted almost no message from second 56 to 124. A message needs the seal's end, then a repair, then a deposit, all before the next seal a second later | [group-repair.md](group-repair.md), [pending-changes.md](pending-changes.md) |
| 12 | Turns, refusals and claimed KeyPackages waited up to 5 s for the link, in one queue with trees and fetched records | Large reads have their own queue. The oldest reply then waited 1.1 s at most |
| 13 | Two gateways returned in second 92 with a rate of records near zero. All follow the same lag, so each served 103 sends a second while another served 2,036 | The rate scales with the sessions. In run 14 the rates still differed fourteenfold for some seconds |
| 14 | The two busiest small groups remove their own senders. Each `Send` of a removed user then asked for a join, one after another, more slowly than new calls began | Calls share an attempt. 100 sends had made 100 requests |
| 14 | Commits expired after 10 s in idle gateways. First attempts that waited 2 s for a turn had closed the shard's window | Conflicts are no samples |

**Wrong guesses.** I took the 104,000 `GetJoin` calls of run 12 for what filled the links. They were 5 of 117 MB/s; nine tenths were pushes. I then took the
siblings' commits in hot groups for self-updates, which the simulator turns off.

**What remains.** The 9 messages of run 15 began around second 50, shortly before the links filled. On full links a round trip takes seconds, and a hot group is open for less than that
between two seals. Since that run, a message [accompanies its deposit](pending-changes.md#the-deposits-round-trips). Since run 17, siblings
[verify commits](group-repair.md), which avoids some of the repairs.

## The check at b40353f
A model that did not write the service or the device engine ran it at b40353f, on separate machines. Its only changes to the product were one fix of a gap's
end and two faster commands. Runs 16 and 17 were planned together, and the load generators were saturated at times.

| | Run 16 | Run 17 | Restore | Upgrade from 0.1.0 | From 0.2.0 |
|---|---|---|---|---|---|
| Observations checked, with no violation | 23 million | 23 million | 461,000 | 453,000 | 465,000 |
| Revocations; groups, all verified | 172; 23,014 | 172; 23,047 | 11; 1,383 | 11; 1,389 | 11; 1,389 |
| Failed calls | **82** of 724,000 | **257** of 717,000 | 0 of 19,000 | 0 of 19,500 | 0 of 19,500 |
| Slowest lockout; seal; revocation, s | 13.2; 12.7; 35.6 | 12.9; 16.1; 35.0 | 1.9; 1.6; 22.1 | 0.2; 0.2; 20.8 | 0.3; 0.3; 20.8 |
| Slowest send in a sealed group, s | **77** | **77** | 26 | 6.0 | 5.6 |

No step or probe failed, and all shards were healthy at the end. Runs 16 and 17 served 97% and 96% of the offered messages, and fenced no shard. The slowest revocations wait for a sibling that
returns after 20 to 25 s. Run 15's count of 9 did not repeat; these runs cannot tell variance from an effect of the two later changes. We did not trace their failures.

The last three runs had 400 users, 300 messages a second, three data nodes of 2 cores and one worker. For the restore, all nodes were killed 10 s after a backup under load,
and served again 3 s later. For an upgrade, the old release created the cluster and saved its population. The new one then ran the workload on those data and
ledger directories and device states. Its simulator was built without the comparison of the saved parameters, which have gained keys.

The only gaps of runs 16 and 17 were `hijacked_leaf`, 81 and 266 messages. Latency was normal 19 s after the restore. In the upgrades, no device of an old release stayed connected.

## The final check of 0.3.0
A model that wrote none of the code made two runs on separate machines, with the workload, seed and schedule unchanged. **Run 19 has the final code. Neither passes, because calls failed.**
The scripts were written again, and build the population through the API; how runs 16 and 17 built it is not recorded. Faults began within 2 s of their times.

| | Run 18 | Run 19 |
|---|---|---|
| Commit; `segment_age` | 4d5d9fe; 10 s | 3bb92a8; the default |
| Hosts have AVX-512 | Yes | No |
| Observations checked, with no violation | 23.1 million | 22.7 million |
| Revocations; groups, all verified; evictions | 172; 23,025; 1,631 | 172; 23,026; 1,639 |
| Failed calls | **51** of 723,000 | **836** of 718,000 |
| Of those, in the five hot groups: sends; leaf updates | 51; 0 | 576; 256 |
| Offered messages served | 97% | 96% |
| Slowest lockout; seal; revocation, s | 12.7; 13.6; 40.3 | 12.7; 14.4; 28.4 |
| Slowest sibling until it could use all its groups, s | 82 | 85 |
| Sends in sealed groups: median; p99; maximum, s | 3.3; 29; 72 | 4.0; 42; 98 |
| Messages in gaps: `hijacked_leaf`; `malformed_commit` | 275; 11 | 79; 123 |
| Saturated workers of seven; p99 of an operation's late start, ms | 5; 152 | 6; 852 |

No step or probe failed. At the end all 25 shards were healthy, and none was fenced. The slowest siblings were offline for the first 25 s.

**The failed calls** began in seconds 59 to 70 of run 18, and 44 to 72 of run 19. Those outside the hot groups were in one small group.

- We traced three senders of run 18. With a second or more for each attempt, they were refused for a repair, an old epoch, a missing deposit or a used generation until
  the next seal. Some attempts took over 10 s while others of the same device took one.
- The group with 40 commits a second had 42 and 466 of the failures. It accepted no message for 38 and 40 s from about second 92, and in run 19 also for 45 s from second 45.
- Reports that the full links had delayed then arrived together: 54 in seconds 103 to 129 of run 18. So that group stayed sealed after the limit ended.
- After node 2's old disk, node 1 led 13 of the 25 shards as the links filled. In second 80 it still led 7 in run 18, and 10 in run 19.

**We do not know why run 19 is worse** than run 17, which had 257 failures with the same setting. Its hosts lacked AVX-512, and the counts vary widely. But it is also the only run with
the changes to restarts and invitations, and leaderships returned later: nodes 1 and 4 led 7 shards in second 54 of run 18, and one in run 19. A regression is not excluded.

**Run 20** added the missing case, the final code with `segment_age` of 10 s, on hosts with AVX-512. An author of the code ran the same scripts. It had no violation in 20.0 million
observations and no failed step. All 22,960 groups were verified, the only gaps were 133 of `hijacked_leaf`, and the cluster ended healthy. The slowest lockout, seal and revocation
took 16.0, 16.0 and 39.0 s. But **10,323 calls failed**, 3,601 of them outside the hot groups.

| | Run 18 | Run 20 |
|---|---|---|
| Acknowledgement p50 before the first fault, ms | 26-33 | 69-100 |
| Node 1: mean log sync in its first 80 s, ms | 2.5 | 16.9 |
| Node 1: wait for a processor in seconds 58 to 98, ms | 0-1 | 3-49, with 1.3 of 4 cores used |
| Acknowledgement p50 in seconds 76 to 96, s | 0.6-1.4 | 4.8-7.1 |

Node 1's host was slow, and the node gave up its shards before the traffic began. It took them back, and led up to 9 while the links were full. We infer that this caused the failures, and did
not trace it. To look for a regression, both builds ran `full-links.toml` side by side on 16 cores each, with seeds 901 to 903. Neither had a violation, and they do not differ beyond the seeds' variation.
That workload has kills on full links, but no old disk or lost zone, so it does not settle the question.

| | 4d5d9fe | Final code |
|---|---|---|
| Deliveries a second | 13,057; 16,945; 19,358 | 18,023; 13,696; 19,362 |
| Failed calls | 111,693; 105,358; 99,755 | 100,867; 114,149; 100,651 |
| Slowest revocation, s | 3.7; 2.6; 2.2 | 3.0; 2.9; 2.8 |

| The README and the docs promise | Checked by | Result |
|---|---|---|
| P1 to P8 through kills, partitions, a lost zone, full links, old and empty disks and power losses | Run 19 | Held |
| The same with segments | Run 20 | Held |
| P9, and that devices converge after a restore | `restore.toml` at 3bb92a8, once, **on one machine**. On separate machines last at b40353f | Held in 160,000 observations, with no failed call |
| Data of 0.1.0 and 0.2.0 opens with no manual step | The upgrades under load, **last at b40353f**. Member rows and device stores have gained fields since | Held then |
| An evicted user reads every message after a return | Run 19 | Held: no gap was unexplained |
| An undo removes the thief's accomplice | Six thefts in run 19 | Held |
| A repair is skipped only for commits that a sibling has verified | **Reading only**: the workload has no `selective_commit` | See below |
| The service limits a `Send`'s wait for stale leaves to 15 s, which does not bound the `Send` | `sealed_send_ms` | **Not shown.** It includes outages, repairs and full links |
| When links are full, revocations go first, and ordinary calls can time out | Run 19 | Both happened. The slowest delivery took 68 s |

**Verification by siblings** was reviewed before it was merged. An ephemeral key depends on the context, the recipient's key and the plaintext, so a retry or a restored store repeats one only
with an identical ciphertext. Its seed derives from the same secret as the path. An abridged or unverified commit of a sibling, or an omitted epoch, restarts the range. The review found one older defect:
a thief's Welcome can omit the path secret, and a commit without a path then exempted its victim from the repair. 4d5d9fe fixes that.

Not covered here: recovery approvals, receipts, ledger damage and the bindings, which have [tests of their own](checker-coverage.md#can-the-tests-of-the-fixes-fail); and every figure for speed.

## 0.3.0 against 0.2.0 on one machine
The counts of 836 and 10,323 came from different hosts than 0.2.0's 47, so they did not show a regression. We therefore ran both alternately on one otherwise idle machine
(32 cores, AMD EPYC), with the load of `audit.toml`, six nodes in three zones and the faults that both simulators have. **This is not the fault test**: it has no
power loss, slow disk, one-way cut or gateway-only node, and `segment_age` is the default.

| Fault | Start second (duration) |
|---|---|
| `pause` of one node | 10 (5), 136 (6) |
| `kill` of one node; of a zone | 20 (5), 29 (5), 108 (7); 43 (5) |
| `old_disk`; `empty_disk` | 56 (2); 119 (3) |
| `limit_bandwidth` of all nodes, factor 1.5 | 62 (42) |
| `partition` of a zone | 72 (20), 128 (6) |

| Commit | Violations | Failed calls | Messages in gaps: `malformed_commit`; `hijacked_leaf` | CPU seconds of a whole run |
|---|---|---|---|---|
| 5203d39 | 0, 0, 0 | 44, 36, 20 | 232, 235, 210; 171, 155, 118 | 5,691 to 5,897 |
| a6424ee | 0, 0, 0 | 25, 9, 11 | 11, 2, 1; 255, 133, 165 | 6,491 to 6,846 |

The total did not regress, but 12, 21 and 8 of 0.2.0's failures are reconnects under its old rule. Sends in hot groups did: 24, 9 and 11 timed out, against 0, 2 and 0.
We infer that they now wait for the repairs that prevent the lost messages. The load generator was saturated in all runs.

## The whole schedule on one machine
`TestHeldAudit` gives each node a network namespace, and loop devices for its data and ledger. Packet filters cut links, `tbf` caps both directions with a queue of 100 ms,
and a control group slows the disk. One worker runs all devices, and all volumes share one disk. An independent model reader found the schedule and the pass conditions unchanged.

| Run | Load | Result |
|---|---|---|
| 1 | 50 messages a second, to test the harness | Invalid. `ip netns exec` had copied the mounts, so no volume returned from a power loss |
| 2 | The same | Passed |
| 3 | `audit.toml`, the default `segment_age` | **Failed**, and stopped before its check |
| 4 | The same, at ac1bfb7 | **Failed**: no violation, but 1,109 failed calls, and 92% of the messages served instead of 95% |
| 5 | The same with a `segment_age` of 10 s, at 8812a3b | **Failed**: one revocation took 66 s, 4,512 calls failed, and 89% were served |

In run 3 the devices logged 2,511 timed-out calls before second 147. Node 6 then needed 6 s to start on its empty disk, and five shards on nodes 4, 5 and 6 had not replaced
its replicas when all nodes lost power. They then [waited for the lost voter](bugs/verification-waited-for-a-removed-voter.md).

In run 4 every shard returned. All 172 revocations were done within 36 s, and the slowest lockout took 15 s. Of the failed calls, 609 were sends and 480 were updates
[in the hot groups](bugs/revocations-in-each-round-trip-block-sends.md). The other 20, in smaller groups, are not traced, and neither are the updates that failed although refreshes now wait for a starved commit.
134 messages were in gaps, 132 of them after a hijacked leaf. The load generator was saturated.

In run 5 the other 171 revocations were done within 40 s, and the slowest lockout took 18 s. 148 messages were in gaps: 107 after a hijacked leaf and 41 after a malformed commit. The load generator was saturated.

- **The late revocation** was reported in second 127, so it spans a partition, a pause, the power loss of all nodes and its sibling's crash. The checker does not know these faults, so it counts the 9 s without power too.
  One group of 405 was left after 50 s. There its sibling's requests took 4 to 8 s each, and lost two epochs, we infer one of them to [a needless wait](bugs/refreshes-starved-leaf-updates.md), which is now fixed.
- **The updates in hot groups.** From second 70 to 180, a request for a commit there mostly took 1 to 9 s on average, and most 10 s had under ten epochs. An update needs two round trips, which then do not fit in the 5 s for which refreshes wait.
- **The sends.** In those 110 s, no hot group accepted messages in more than two of the eleven periods of 10 s, and two accepted none.
