# The peak run

## Starting at the home gateways
Simulated devices first dialled the gateways in turn. With 27 gateways, eight of nine reached one that was no home, made it read their
groups, and moved: two handshakes and four index loads for each device. The assignment also changed while organizations arrived, and gateways
take 100 s to announce a change, so the moves reached far into the measured phase. A cluster that has been running has neither:
devices save their preferred address, and organizations keep their peak weight for weeks.

Set-up now opens each organization's sessions from a few devices, waits for the assignment, asks each user's homes, and connects there.
In virtual time, 218 devices on six gateways made 35 handshakes in the first 8 s of traffic before, and none after.

This changes the simulator, so it is no gain of the product, and figures from before it are not comparable in their first 100 s. It leaves out
devices that connect for the first time, and a cluster's first day. A restart of all nodes is a fault that workloads inject.

## Many devices on one disk
In a run of `reconnect-storm.toml` on virtual machines, the probe's acknowledgement p50 was 150 to 300 ms before any fault, while that of all other
devices was 25 to 34 ms. Its 125 devices synchronised one disk for 500 messages a second, and that machine had a core in I/O wait. The probe's stores
are now always in memory, as they were with a local cluster.

At peak, about 40 siblings share a machine, and each gets the hot groups' 48 messages a second: by calculation four times the rate that
saturated the probe's disk. Idle siblings therefore read their inboxes once a second with an external cluster too. From 3 s before
its report until done, a sibling is unchanged. Both changes are the simulator's, and neither is a gain of the product.

## Invited members made later thefts expensive
We rehearsed the structure of `peak.toml` in virtual time, with a hot group of 500 and 64 thefts. Every check passed, but two intervals of 5 s each
carried 400 MB more than the others. The log had two commits that replaced 436 and 468 leaves.

Each Replacement is committed by a neighbor in the tree, so each theft gives a group one more device that has committed. When that device is stolen in turn, the
next sender must [repair](group-repair.md) every member who has not committed since. That pushes 1 KB for each member to every device: 2 GB with 1,000 members,
and 40 GB with 5,000. In `peak.toml` about 1.6% of 156,000 invitations would go to a device that is stolen later. By calculation that is 13 repairs of the
two largest groups and about 1 TB in all, more than the links carry in the run.

| Option | Assessment |
|---|---|
| Always invite the same device in a group | Not built. Only a neighbor or a sibling refills the path that a Replacement blanks ([push-bytes.md](push-bytes.md)) |
| Spare the members who were connected | Not built. It would save five sixths, and the leader does not know who was |
| Let one member vouch for all who decrypted the same ciphertext | Not built, for lack of time. It is the real fix, since a repair would shrink to the unconfirmed subtrees. It needs the recipients of all of the device's commits |
| By default, the sibling commits in groups of over 512 members, and the invitation waits for 1 s | Built, and withdrawn in review. It delays phones, stale siblings and recalls. Real devices also update their leaves weekly, so a stolen one has committed nearly everywhere: the rule mainly helps a population as fresh as the workload's |
| The same as a setting, `service.max_invited_members`, with 2 s | Built, and reverted by the commit that added the next row. It avoids one trigger, changes who refreshes, and helps no real population |
| `service.max_repaired_members`: no such repair in a larger group | Chosen for the run, with 256, and off by default. It states the trade-off: offline members of those groups lose their protection against a selective commit |

One run each in virtual time, with three groups of 600 and 40 reports by an administrator in 24 s:

| | Repairs of a whole group | Bytes to devices | Done: median, maximum |
|---|---|---|---|
| Default | 4 | 1,830 MB | 323, 356 ms |
| `max_invited_members = 512` | 0 | 124 MB | 321, 330 ms |
| `max_repaired_members = 256` | 0 | 162 MB | 321, 330 ms |

When a sibling in these few groups reports, its [hedges](replacement.md#hedges) win, and the default has no repair either. With 3,000 groups the hedges
start at the smallest, so the large groups are left to invited members.

## The run
One run of `peak.toml` at 21e173a with seed 125023 and `max_repaired_members = 256`. [Performance](../docs/performance.md#peak-traffic) has the figures.
Three runs were planned. An earlier attempt left its machines idle and used most of the machine time, and its results are lost.

| Seconds | Fault |
|---|---|
| 201.0-221.1 | The account's leader is killed, with 2,029 of 3,070 groups pending |
| 239.6-254.6 | The first hot group's leader is cut off from the other nodes |
| 269.6-289.6 | Three data nodes and ten gateways are cut off from everything |

The partitions' times are the scheduled ones. No step failed, no device reported a gap, and all 156,076 refreshed groups were verified.

The last run of this size, on release 0.2.0, had 1.5 million failed calls and a median acknowledgement of 46 s when traffic ended. This one had 1,392 and 33 ms. They are not
an alternating comparison: that run had messages of up to 8 KB, 27 gateways, and none of the simulator's changes above.

### The workers were too small
We gave the other organizations 27 workers of 7 cores, to stay within the machine time, and expected 4 busy cores. That was the mean, but not the need in a
collection or a wave of reconnections. The slowest machine, by the CPU time of its set-up, queued 50,000 jobs at second 40. When the zone was lost it fell from 27,000
deliveries a second to under 200 at times, grew to 116,000 goroutines, and never recovered. It had all failed calls. We saw the same on a starved local
worker, where dials and TLS handshakes led the profile and the CPU slots got almost nothing. We infer that late pings make its devices dial again, which keeps it late.

| Devices | Failed calls | Acknowledgement p99 outside faults | Delivery p99 there | Normal after the zone's cut; return |
|---|---|---|---|---|
| All | 1,392 | 983 ms | 3,932 ms | Not before the end |
| All, before second 199 | | 688 ms | 2,228 ms | |
| Without that worker's organization | 0 | 737 ms | 1,966 ms | 63 s; 43 s |
| The first organization, whose workers had room | 0 | 385 ms | 639 ms | 15 s; at once |
| The probe | 0 | 303 ms | 475 ms | |

The first organization has all hot groups and revocations, and still has the shortest tail. So most of the tail of all devices is the workers', and about 300 ms is not.
The report's threshold is twice the p99 before the first fault, so its "at once" is lenient: the first organization's delivery p99 was about 1 s until 13 s after the return.
The goal is for all devices, and it is missed.

### The service
| Seconds | Data nodes, gateways: cores | GB/s | Deliveries a second |
|---|---|---|---|
| 20-190, with 750 refreshed groups a second | 20.7, 36.5 | 2.06 | 1.23 million |
| 260-268, with none | 19.1, 31.3 | 1.32 | 0.99 million |

- **Revocations cost 7 cores and 0.7 GB/s.** Invited members committed 82% of the large users' groups and 26% of the small users'.
- **A send takes 36 ms on average between a gateway's admission and its response,** and a log sync 0.9 ms. Data nodes paced at 6 ms and gateways at 3, and
  the machines are 2 to 4 ms apart. We infer that these add up over the hops, and have no trace. In the median second before the faults, the probe's p99 was 113 ms.
- **Gateways spend 30 µs on a delivery,** against 19 to 22 in the benchmark. In one profile, writes to devices were 42% and reading the shards' streams 17%. The limit of 20,000
  files forced 30 gateways, and [fewer are cheaper](server-cpu.md).
- **Two data nodes judged their disks slow, twice each,** and moved work to others.
- **Of a lost zone's devices, 53% had a new session after 4 s, 89% after 8 s and 98% after 12 s.** Five gateways then stayed at their 17,952 connections.
- **The partition of one data node** gave some sends a latency of 3 to 4 s, between 7 and 13 s after it began. The probe saw that too. We did not trace it.
- **The first organization's delivery p99 was 9 s at second 200,** while the probe's was 0.4 s. That is when the stolen device sent its malformed commits, whose repairs the setting does not limit.
- **The slowest revocations were not traced.** The histories were too large to keep. Half of the 30 large ones took under 1 s, and three over 1.6 s.
  Each sibling machine ran 40 siblings at 5.7 busy cores of 8, so the times include that contention.

### Cost
| Step | Seconds | Core-hours |
|---|---|---|
| Start of the data nodes, `populate`, and start of 93 more machines | 200 | 32 |
| The workers' set-up | 60 | 13 |
| Measured phase | 340 | 69 |
| Verification, check and fetch | 155 | 20 |

We did not make a simulated device cheaper. The earlier run cost 205 core-hours on as many cores, and the difference is the time for which they were held. The measured phase
alone is two thirds of the goal of 100, and the workers need more cores, not fewer.
