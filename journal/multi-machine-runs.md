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

## Against the baseline

`headline.toml` on 3 nodes and 10 workers, single runs on different machines, so not alternating.

| Commit, seed | 3,000 groups: median, maximum | Acknowledgement p99 |
|---|---|---|
| baseline, 2 | 2.59, 2.98 s | 3,342 ms |
| e76a841, 2 | 1.71, 2.28 s | 655 ms |
| e49aaf4, 202 | 1.51, 1.88 s | 950 ms |
| e49aaf4, 302 | 1.58, 2.15 s | 852 ms |

## Open: the tail at peak traffic

In the first run of `peak-traffic.toml`, the acknowledgement p99 was about 200 ms until the first
revocation, then grew to 45 s, while the p50 stayed under 600 ms. Nodes used half their cores and
gateways shed over 5 million requests, set-up included. A profile showed 13% in growing the peer send
buffer and 11% in fetches.

We guessed that the large-record fix above, pooled send buffers and a cached head would remove it.
The second run, with those and on other machines, was worse: 32,179 against 36,879 messages/s, with
workers 89% against 79% busy. Untested explanations are worker saturation, and windows that shed on
latency which the shard's queue did not cause. The next run needs a probe on an idle machine.
