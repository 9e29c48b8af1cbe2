# What separate machines exposed

All runs used virtual machines whose network tunnels consume their own cores.

## Overload broke P3

`faults.toml`, seed 101, on 5 nodes of 2 cores, with power losses, partitions and a replaced machine.
We had sized the nodes too small by accident, and kept the test unchanged.

| Commit | 40 users of 200 groups: median, maximum | Violations |
|---|---|---|
| 0af144f | 53.9, 112.6 s | 16 of P3 |
| e76a841 | 1.1, 14.9 s | 0 |
| e49aaf4 | 0.8, 11.3 s | 0 |

We first suspected reservations. The histories showed that the slow groups were nearly idle:
ordinary commits held a group's lock while they queued for validation (`reservations.md`,
`overload.md`).

## One large commit collapsed a cluster

In `phones.toml`, 3,500 devices each fetched a 411 KB commit from its leader. The admission windows
shrank and stayed small with idle processors: 3,885 calls failed, the delivery p99 was 159 s, and the
large revocation took 40.3 s. After sending a large record to each gateway once and letting windows
reopen, the same seed gave no failure, 78 ms and 25.5 s.

## Random faults

At 0af144f, 4 of 50 seeds failed because a restarted node's port was in the host's ephemeral range.
With lower ports, those 50 and 22 more passed at 2b17e57, and 48 fresh ones at e49aaf4.

Another test used 5 nodes of 4 cores and `random.toml` extended to 80 s, 1,000 messages/s and 16
revocations. A disk capped at 20 operations/s, a full disk, a drain and wall-clock jumps of 3 days in
both directions caused no violation and no failed call. The slowest revocation took 2.9 s. The clock
jumps came after the last report, because sign-in needs a correct clock.

## Against the baseline

`headline.toml` on 3 nodes and 10 workers, single runs on different machines, so not alternating.

| Commit, seed | 3,000 groups: median, maximum | Acknowledgement p99 |
|---|---|---|
| baseline, 2 | 2.59, 2.98 s | 3,342 ms |
| e76a841, 2 | 1.71, 2.28 s | 655 ms |
| e49aaf4, 202 | 1.51, 1.88 s | 950 ms |
| e49aaf4, 302 | 1.58, 2.15 s | 852 ms |
| 8cade0f, 502 | 1.04, 1.13 s | 100 ms |

The last run had 13 workers, 5 of them for siblings, and its load generator was not saturated. Part of its gain
is therefore the simulator's.

`baseline.md` has the alternating comparison on one machine, and `one-machine.md` continues from it.

## The tail at peak traffic

In the first run of `peak-traffic.toml`, the acknowledgement p99 was about 200 ms until the first
revocation, then grew to 45 s, while the p50 stayed under 600 ms. Nodes used half their cores and
gateways shed over 5 million requests, set-up included. A profile showed 13% in growing the peer send
buffer and 11% in fetches.

We guessed that the large-record fix above, pooled send buffers and a cached head would remove it.
The second run, with those and on other machines, was worse: 32,179 against 36,879 messages/s, with
workers 89% against 79% busy. The acknowledgement p99 was 35.7 and 56.6 s, on 45 and 41 server cores.
We then added a latency probe on its own machine, and rehearsed fractions of `peak.toml` on 3 nodes.

| Commit, rehearsal | Result | Cause and response |
|---|---|---|
| a50b01f, a quarter of `peak-traffic.toml` | No collapse. p99 55-70 ms, but 2 s during a large revocation. 1,700 fetches/s beside 3,300 sends on a gateway | A subscription's head overtook pushes and made every subscriber fetch (`reconnects.md`). This probably caused the tail above |
| d103b11, 25,000 users | Set-up collapsed: after 570 s three workers had 12-19% of their joins, with idle processors | The tunnels were full. One deferred push to a shared connection became a fetch for each session, which kept it slow. The gateway now sends each record once, and a worker downloads each commit and tree once (`population-setup.md`) |
| 1bba097, the same | Set-up 250 s, probe p99 31 ms, 1.45 cores per node. 3,000 groups took 2.0-2.2 s | We suspected a regression, but one saturated machine ran all 42 siblings. Each large user now gets a sibling worker |
| 47392c8, 48,000 online devices, a kill and a partition | Latency of 10-60 s from 9 s after the kill until the end. 1.4 million failed authentications. 12 P4 digest mismatches | We first blamed the thief's malformed commits, which had not begun. Inferred: 28,000 goroutines of fetches stalled a node in garbage collection, and gateways took that for a partition and sent all clients away (`group-state.md`, `reconnects.md`). The restarted node also needed snapshots (`large-state.md`) |
| 7547201, the same test | Traffic kept up, with no authentication loop and no snapshot. A subscription backlog followed the partition | Verification timed out in resyncs and the machines were released, so this history was never checked. By reading, a resync slept through its reserved turn (fdcedf5) |

The 12 mismatches were a race in verification, which we reproduced (`sibling-digests.md`). Verification has a barrier since 954b9f6.

After the peak run we repeated that test, now `failover.toml`, with automatic repairs (`group-repair.md`), shared Updates (`reservations.md`) and
the changes in `reconnects.md`. Neither run had a failed call.

| Commit | Result |
|---|---|
| e91aa13 | The checker, which had just begun to demand a cause for each gap, reported one P7 violation. The gap was on the stolen device itself, after its copy had raced it in the inner group; both siblings read the message. We added that cause, first for any gap of a stolen device and then, after review, only with evidence in the history. Latency was normal 17.9 s after the partition |
| 673a239 | No violation. Latency was normal 6.9 s after the partition |

## The peak run

[first-release-figures.md](first-release-figures.md) has the figures of fdcedf5. With ten times the users, the workers' acknowledgement p99 was 5.6 s over the whole run
and 193 ms outside faults. Three things that we expected did not hold:

- Eight times the rehearsal's CPU is 35 cores, and its p99 was 31 ms. The run needed 44.7 cores and had 135 ms. Three nodes hide
  the cost of forwarding and of small batches (`scale-out.md`). Fewer nodes should be cheaper, but 1.2-1.5 GB/s with bursts needs many tunnels.
- Larger subscription batches (ddca6b1) were meant to remove the backlog after a partition. They were enough for one node of 19, but not for a zone.
- Ordering the losers of an epoch gave a p99 under 55 ms at 20 commits/s on one machine (`reservations.md`). Here 2,464 Updates timed out, probably
  because a turnaround exceeded 50 ms. The report does not name their groups.

## 700 machines

The goal was 1,000. Starting 700 took almost 8 minutes and set-up another 10, and we estimated that 1,000 would need more machine time than
we had. We expected memory to limit a worker of 4 GB, because it holds the trees of most large groups of its organization. The one that we sampled had
1.0 GB of heap halfway through set-up and used about half of its core, while most gateways sent 100-190 MB/s, which is near the tunnels' limit.

The acknowledgement p50 was 27 ms against 41 in the peak run, with the connections spread over 30 nodes instead of 19. No Update timed
out, but the run lasted only 60 s and the slowest call took 9.6 s, so it does not show that the hot groups keep up.

## A restored directory

`audit.toml` ran on six data nodes (1-6), a gateway-only node (7) and a node that joins later (8), with these faults:

| Seconds | Fault |
|---|---|
| 10-15 | 7 is cut off from 1-4; 1 is stopped |
| 22-27 | What 3-6 send to 7 is lost; 4 is killed |
| 33-39 | 7 is paused; 5 loses power |
| 45-62 | The disk of 3 is limited to 50 operations/s |
| 66-68 | 2 loses power and returns with a copy of its data directory from second 5 |
| 70-77 | 8 joins, and loses power 4 s later |
| 88-94 | 1, 4 and 7 are cut off from the other nodes |
| 102-105 | 6 loses power and returns with an empty disk |
| 128-137 | All nodes lose power |

At 8cade0f, 8 of 25 shards stayed unavailable after the last fault. Node 2 had never synced the restored files, the power loss emptied them,
and it could not start (`old-disks.md`). With 89a5eec the same workload, seed and schedule passed, with no failed call.

The checker accepts any gap, so we counted them in that history. Devices of users who were not revoked reported 9,913, and we suspected lost
messages. Each was a message logged after the reader's join but encrypted 1 to 3 epochs earlier, for which the reader never had a key.
The other 129 were on revoked users' devices, in groups where the stolen device had tried to commit; we did not trace them one by one.

## The final fault test

The checker now demands a cause for each message in a gap. `audit.toml` gained malformed commits, offline and crashing siblings and a
group with 40 Updates a second, and has the seed 105175. The schedule above gained these faults:

| Seconds | Fault |
|---|---|
| 54-59 | 1 and 4, one zone, lose power |
| 79-86 | 5 is killed; 6 is killed at 81 and restarts at 82 |
| 113-119 | 2 is paused |

At 00e9652 it had no violation or failed call. The messages in gaps were 12,113 encrypted before a join, 863 after a malformed commit,
36 after a hijacked leaf and 8 on a copied store.

After the last fixes we repeated it unchanged at cca4563, again with no violation or failed call. A second program found all 610,771 acknowledged
sends and 84,868 commits in the final logs, and none of the 35,817 requests of stolen devices after an acknowledgement served.

## The load of each role in the third run of `peak.toml`
Busy cores include the network's tunnels. The workers derived their devices in about 20 s, and ran for up to 100 s before the measured phase and as long after it.

| Role | Machines | Cores | Busy cores on each | Observation |
|---|---|---|---|---|
| Data nodes | 9 | 8 | 4.2 | Each ended with 17 GB on disk |
| MinIO, without parity | 4 | 4 | 1.3 | The backup's snapshots filled their disks of 32 GB three minutes after the measured phase |
| Gateways, with 20,000 open files each | 30 | 6 | 2.8 | A lost zone brought the others to that limit |
| Workers for siblings | 17 | 8 | 4.8 | |
| Workers for the first organization | 18 | 8 | 4.3 | |
| Workers for the other nine | 36 | 8 | 3.8 | One that got under half of its CPU time failed calls |
