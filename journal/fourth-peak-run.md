# The fourth peak run, and 1,000 machines

## Questions
1. Does `peak.toml` hold with default settings, and recover from a killed leader and a lost zone? The [third run](where-the-time-goes.md#the-third-run-all-of-peaktoml) did not.
   Its main cause has since been [reproduced and mitigated](shared-links.md), and the homes and request windows have changed. One machine cannot carry this load, so the run uses the third run's 115.
2. Does anything grow with the number of machines? `peak-short.toml` on 1,000 small ones has the same population and rates.

## The run
One checked run at 8733aa2e, with default settings and the third run's layout, for 234 core-hours. Node 2 was cut off from second 240 to 256, and a zone from 270 to 291.

**It failed, and before any fault.** 174 of 359 revocations took over 60 s (P3), and 1,099,176 calls failed, as did 16,613 of the probe's messages. No other promise was violated.
Every revocation was done within 39 s of the traffic's end, and all 165,055 groups were verified. [Performance](../docs/performance.md#peak-traffic) has the other figures.
So the run does not show whether the mitigation helps after a lost zone: there was no normal state to return to.

**No leader was killed.** The script waited 15 s for the report of second 200, to kill the node that enforced it. It came only at second 270, after the thief's actions.

| Seconds | 0-10 | 20-30 | 70-80 | 150-160 | 250-260 | 290-300 | 330-340 |
|---|---|---|---|---|---|---|---|
| All devices' acknowledgement in the median second, s: p50; p99 | 0.23; 24 | 0.23; 61 | 4.2; 61 | 0.39; 60 | 0.52; 61 | 11; 60 | 2.1; 41 |
| Dials a second, of which the workload plans 1,000 | 17,000 | 17,000 | 60,000 | 4,700 | 4,100 | 38,000 | 9,700 |

### Data nodes were overloaded from the start
| Seconds 0-240, node | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| CPU time withheld by the host, % | 1 | 8 | 41 | 45 | 28 | 12 | 9 | 15 | 13 |
| Idle, % | 39 | 38 | 9 | 16 | 16 | 33 | 39 | 32 | 12 |
| Congested, % | 4 | 1 | 77 | 37 | 12 | 1 | 1 | 1 | 77 |
| Mean sync, ms | 0.8 | 0.9 | 8.3 | 6.6 | 3.6 | 1.3 | 1.0 | 1.2 | 3.5 |
| Cores of the process | 3.5 | 3.1 | 3.6 | 2.6 | 3.6 | 3.3 | 3.0 | 3.0 | 4.9 |

- Node 4 judged its disk slow at second 8, and nodes 1 and 9 each took two of its leaderships. It had them back by second 140, and gave them away again at 162.
- Node 3 kept its four, and first judged itself slow at second 299. Node 6 had room and gained none.
- The host does not explain node 9, which grew to 80,000 goroutines. We took no profile under load. In the third run, too, one node needed a core more than the others.
- From second 100 to 230 a gateway took 9 s for the mean send, and together they held 3.7 GB of requests at the end of that.

### The last groups of a revocation waited for the load to end
The 165 revocations of 150 and 3,000 groups with an online sibling that were reported before second 100 took at most 16 s. All 127 from second 120 to 190 took over 60 s. Of the 174 late ones, 166 ended after the traffic, most at about second 368.

| `korvel-sim explain`, s: median; maximum | 3,000 groups, 30 users | 150 groups, 300 users |
|---|---|---|
| Sealed | 1.1; 23 | 0.9; 49 |
| Half of the groups | 0.9; 31 | 0.6; 56 |
| 90% | 4.7; 110 | 3.2; 154 |
| The last group, mean: waiting for a committer; retries; the accepted request | 51; 66; 1.1 | 46; 55; 2.1 |

Of the five slowest of each size, nine spent 242 to 261 s in retries, in groups of 3 to 155 members.
On 12 of the 17 sibling workers, 1,594 commits were accepted over 100 s after the device's first attempt in that group. Before that, 12,184 attempts got `OVERLOADED` after a mean of 12 s, 4,998 had an unknown outcome,
1,127 got `UNAVAILABLE`, and only 601 lost their epoch. In those that we read, the wait for `OVERLOADED` grew from 5 s at second 110 to 20 s from second 166, and the sibling retried at once.
Refreshes are meant to pass a shard's other requests, so this is a defect whatever overloaded the nodes. [A reproduction](#workers-waited-for-a-saturated-applier) shows the probable queue. We did not find out what changed at second 100.

### The links lost packets
The tunnels of the gateways dropped 1.4 million packets before any fault. Gateways retransmitted 1.0% of their segments and large workers 1.2%, against 0.05% on small workers and 0.02% on data nodes.
That is the split which [shared-links](shared-links.md) predicts. Of the run's connections, 333,000 ended with a read timeout while another node answered, and 130,000 with another read timeout.

### Hosts or a regression
We do not know. The hosts withheld 14 to 19% on average, against 9 to 15%, and this time over 40% from two data nodes. But the request windows, the homes and the timeouts had changed,
and a busy gateway now batches pushes for 20 ms instead of 150, which means more packets. Gateways took 55 cores. None of these changes had run at this size.

## Workers waited for a saturated applier
Node 9's goroutines grew from 6,000 to 69,000 while it used 5 of 8 cores and nothing waited for a processor. The two nodes were the ones that were congested, which means a late log write or a late applier, and their mean syncs took under 9 ms.

An applier holds its shard's lock for a whole batch. If it is never idle, Go's `RWMutex` admits readers once between two batches. `ViewSnapshot` took that lock twice, and a replay three times, **on a worker of the node's pools**.
With batches of 1 s, four refresh workers thus finish about two tasks of that shard a second, and the other shards' tasks queue behind them. The rest get `OVERLOADED` after 4 s and return, and each pending group adds an inviter.
`scanSnapshot` already avoided this for messages. `applier.go`, `workers.go` and `segment_reads.go` are the same in the third run, so the defect is older than that. What saturated the appliers is still unknown.

### Reproduction
One `korvel dev --nodes 1 --load-test-quotas` with `GOMAXPROCS=8`, and `korvel-sim run FILE --profile PROFILE`. The saturation is injected. The node is built with `maxTreeCacheBytes = 1 << 20`,
so that trees miss the cache as we assume for 165,000 groups, and with this method in `groupservice`. Create `SLOW_FILE` when the measured phase starts. One of 16 group shards then has batches of about 1 s, by the gateway's least window of 32 messages.

```go
func (s *service) Apply(store shard.Store, command []byte) any {
	result := s.Machine.Apply(store, command)
	if result.(*group.Result).Effects == nil && s.replica.ShardID().Index() == 0 {
		if _, err := os.Stat(os.Getenv("SLOW_FILE")); err == nil {
			time.Sleep(30 * time.Millisecond)
		}
	}
	return result
}
```

```toml
name = "starved"
seed = 8
duration = "70s"
[population]
users = 800
organization_size = 800
devices_per_user = [{ count = 1, weight = 1 }]
online_fraction = 0.5
groups_per_user = 30
group_sizes = [{ min = 2, max = 2, weight = 70 }, { min = 3, max = 10, weight = 30 }]
tree_fill = 0
[traffic]
messages_per_second = 1500
commits_per_second = 50
zipf_exponent = 0.4
message_bytes = { min = 40, max = 2000 }
commit_mix = { update = 90, add = 5, remove = 5 }
reconnects_per_second = 5
[[revocations]]
at = "6s"
users = 30
interval = "2s"
groups = 600
devices = 2
reported_by = "sibling"
sibling_state = "online"
sibling_cores = 2
sibling_round_trip = "50ms"
sibling_mbit_per_second = 50
```

In a goroutine profile of the first trial, 2,093 commits and 269 inviters waited for a worker, and four workers, a pool's size, were in `RLock` under `loadEpoch`. In its CPU profile the node used 1.3 cores, and all workers 0.2.

The change adds `ViewLastBatch`, a snapshot that waits only for the write to Pebble, and uses it on the workers of commits, invitations and replays. No snapshot waits for `Apply` again at its end. We did not measure these parts separately.
Each trial ran both builds at the same time, on a machine with a load average of 130 to 350 on 32 cores. The simulator was saturated, and up to 6 s late in trials 2 and 3.

| Trial: without; with the change | 1 | 2 | 3 |
|---|---|---|---|
| Done, median of 30, s | 14.9; 3.8 | 77; 21 | 68; 13 |
| Done, maximum, s | 30; 6.0 | 100; 32 | 93; 23 |
| Over 60 s (P3) | 0; 0 | 21; 0 | 18; 0 |
| Sealed, maximum, s | 2.3; 2.7 | 15; 12 | 6.4; 11.5 |
| `OVERLOADED` from the shards by about second 40 | 1,382; 0 | 2,637; 0 | 2,620; 0 |
| The node's goroutines then | 3,993; 705 | 8,909; 3,187 | 7,933; 1,145 |
| Failed ordinary calls | 2,725; 2,633 | 11,347; 4,776 | 4,297; 3,968 |

The slow shard is still offered more messages than it can apply. The peak run has no profile, so only the symptoms link it to this cause.

### Wrong guesses and rejected options
- We first suspected that inviters and retries used up the pools' processor time, or a bound of `InvitationLoad`. The workers were blocked, not busy. The inviters only lengthen the queue.
- A delay for every command did not collapse. With 12 ms, the default tree cache and 16 revocations of 300 groups, the slowest took 1.9 s without the change and 2.0 s with it. With 25 ms it took 7.5 and 6.2 s.
  With 12 ms, the small cache and 22 of 600 groups, it took 11.4 and 6.0 s. A commit whose tree is cached takes no snapshot on its worker.
- Not built: no wait in any `ViewSnapshot`. `FindHints` reads the cache during a batch, and `CompleteHints` needs a snapshot that is at least as new.
- Not built: `runWaiting` around the lock. The whole queue would wait there, and then run at once without a bound.

## 1,000 machines
**Not run.** `peak-short.toml` has the same rates, and would have had the same hosts and about as many server cores. Another overload would have said nothing about the number of machines.
A layout of 1,245 cores was prepared, with 903 workers of one core: on one machine, such a worker's share took 1.5 GB and under 20 CPU-s to derive. We estimated 470 core-hours. `peak-incident.toml` was not run either.

## Next
1. Find what saturated the appliers of node 9. Fetches and queries of heads also wait for `Apply` on their pools.
2. Profile the data nodes during the measured phase.
3. Run both commits alternately on one set of machines.
