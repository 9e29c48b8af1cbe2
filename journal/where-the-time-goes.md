# Where the time goes

## The question for many machines
One machine cannot carry 40,000 messages a second to 320,000 connections, and there the load generator and the nodes share their cores.
So it cannot tell which phase of a revocation is slow at peak traffic with default settings, nor whether the nodes then compute, send or wait.

## The first run: before the cheap repair
One checked run of `workloads/peak-steady.toml` at cd121c8a, with default settings: 200,000 users, 318,804 connections, 40,000 messages and 2,083 commits a second, and 209 revocations
with siblings online. No fault was injected. It had 111 virtual machines with AVX-512, at least 2 ms apart: 9 data nodes of 8 cores, 30 gateways of 6, and 72 workers of 8. It cost 138 core-hours.
No promise was violated. **90 of 5.5 million calls failed**, all on one worker from which the host withheld 49% of the CPU time.

`korvel-sim explain` gave the times. Each machine's `/proc/stat` was read every second, and each node's metrics every 10 s.
A revocation's work is one commit in each group, by as many devices, so the shares below count groups.

| Time since the report, ms: median; maximum | 3,000 groups, 19 users | 150 groups, 190 users | Limit |
|---|---|---|---|
| Recorded | 95; 199 | 115; 540 | 57 |
| Sealed | 156; 288 | 151; 580 | 64 |
| Replacement uploaded | 230; 336 | 230; 692 | 114 |
| Acknowledged | 238; 854 | 280; 1,691 | 71 |
| Half of the groups refreshed | 368; 491 | 257; 740 | |
| 90% | 533; 727 | 317; 807 | |
| The last | 1,119; 5,163 | 459; 1,799 | |
| **Done** | **1,051; 5,225** | **494; 1,811** | **250; 190** |
| Done as a multiple of the limit | 4.2; 21 | 2.6; 9.5 | |
| The long tail: from the median 90% to the median last | 586 | 142 | |
| First 90%, mean: waiting for the upload; for a committer; lost races; the commit's request | 218; 67; 0; 94 | 179; 3; 0; 100 | |
| The last group, mean: the same four | 229; 857; 46; 266 | 249; 168; 23; 114 | |

The last commit's acknowledgement can reach a slow committer after the sibling has heard done.

**The limit** counts what the protocol cannot overlap. A device's round trip is 50 ms, and a replicated write 7 ms: two round trips of 3 ms and a sync. The report and the upload are
a device's round trip and a write each, 114 ms. The invitation and the commit are one more, 57 ms, whose last 25 ms reach the sibling as done instead. The offer to the groups and their report
to the account add 3 and 10 ms, so 150 groups need about 190 ms. Validating and applying a commit takes about 1 ms of a core on three replicas ([figures](secondary-figures.md#components)),
and the data nodes had 51 cores free, which adds 60 ms for 3,000.

| Share of the cores' time, from second 10 to 125: mean; highest machine | Data nodes | Gateways | Workers of the first organization |
|---|---|---|---|
| Computing, in the process | 30%; 32% | 19%; 22% | 38%; 42% |
| Sending, in the network's tunnel | 6%; 7% | 11%; 12% | 5%; 5% |
| Other kernel work | 7% | 10% | 3% |
| Idle, waiting for the disk | 1.6%; 2% | 0 | 0 |
| Idle, waiting for requests | 44% | 48% | 37% |
| Withheld by the host | 11%; 24% | 13%; 37% | 18%; 57% |

These are means over the phase, since one second is too coarse for one revocation. A revocation began every 0.6 s, so they do describe the time up to the 90%.
A data node synced its log 345 times a second for 0.8 ms, and its links and run queue had no wait in any sample. A quarter of a gateway's own time was socket writes, and 17% reading the shards' streams.

| Single requests, ms | Typical | Slowest 1% | Limit |
|---|---|---|---|
| The probe's acknowledgement | 35 | 344 | 7 |
| The probe's delivery | 184 | 1,376 | 12 |
| All devices' acknowledgement; without nine workers, among them that one | 35; 35 | 5,243; 770 | 7 |
| All devices' delivery; the same | 188; 188 | 24,642; 2,425 | 12 |
| A send in a sealed group | 270 | 2,949 | |
| Mean inside the service: a read; a send; a commit | 21; 40; 43 | | 6; 7; 8 |

### Why the last were last
- **A slower machine.** Two of the 35 workers that committed had 31% of the last tenth of the large revocations' groups, and 7% of all. The host withheld 56% and 57% of their CPU time. Phones will be as uneven.
- **Waiting for others.** The last group waits 857 ms for its committer, against 67. In four of the five slowest large revocations that wait was over 1 s, and two of those groups had two and three members. The slowest of all waited
  4.9 s until the sibling committed. That is close to the 5 s of `invitationTimeout` and of a suspension, but we did not trace it.
- **More work.** Each of the five slowest small revocations ended in a group of 5,000, and three of them waited over 1.2 s for its committer.
- **No fault,** except that gateways judged their links slow at seconds 88 and 104. Around the second, the probe's delivery p99 was above 1 s for most of 20 s.

### What follows
1. The nodes mostly wait, so coordination comes before their CPU time. A read of one round trip takes 21 ms and a send 40, while a sync takes 0.8. We infer that the pacing periods, 6 ms on data nodes and 3 on gateways, add up over the hops. A revocation has five such steps in sequence.
2. The tail is half of a large revocation, and it is the wait for one device. Repeat that work sooner: invite a second member, or the sibling, after about 120 ms.
3. The first 230 ms are the sibling's two requests, at twice their limit. They could be one.
4. Delivery is the 150 ms of batching.

We had expected repairs to dominate. With siblings online, they verify the stolen device's commits first: 318 of 5.2 million sends met `REPAIR_REQUIRED`, and the service sent 1.87 GB/s on 54 cores.
The defaults fail when siblings are offline, which this workload lacks.

## The second run: with the cheap repair and the archive
The question: do the defaults now carry the peak when siblings were offline while the stolen devices committed, and recover from a lost zone? One machine shows the bytes of one repair, but not
a stream of them in groups of 5,000 beside the peak's traffic.

One checked run of `workloads/peak-repairs.toml` at beae00c2, with default settings, on as many new machines. MinIO ran beside one data node. It had 265 revocations. Ten laptops had updated their leaves
in all their groups while the phone was off, and two thieves in 3,000 groups had also hijacked leaves and sent malformed commits. A zone of 3 data nodes and 10 gateways was cut off from second 108 to 128. It cost 121 core-hours.

No promise was violated and no device reported a gap. **36,839 of 6.7 million calls failed**, all on one worker from which the host withheld 74% of the CPU time. The probe had none.

| Time since the report, ms: median; maximum | 3,000 groups, 23 users | 150 groups, 230 users | 150 groups, cold phone and unverified commits, 10 users | Limit for 3,000; 150 |
|---|---|---|---|---|
| Recorded | 88; 377 | 107; 1,669 | 337; 494 | 57 |
| Sealed | 222; 564 | 183; 2,115 | 392; 527 | 64 |
| Replacement uploaded | 201; 605 | 219; 3,478 | 422; 607 | 114 |
| Acknowledged | 399; 2,142 | 339; 3,442 | 510; 1,547 | 71 and the archive's write |
| Half of the groups refreshed | 377; 1,027 | 253; 2,177 | 519; 638 | |
| 90% | 677; 3,435 | 342; 3,478 | 639; 795 | |
| The last | 1,260; 4,430 | 520; 5,466 | 998; 1,174 | |
| **Done** | **1,245; 4,494** | **568; 5,464** | **1,032; 1,547** | **250; 190** |
| Done, for the reports before second 104 | 1,152; 3,029 | 505; 2,874 | The same | |
| First 90%, mean: waiting for the upload; for a committer; lost races; the commit's request | 232; 95; 0; 172 | 204; 5; 0; 131 | 430; 63; 0; 34 | |
| The last group, mean: the same four | 244; 1,026; 16; 435 | 279; 351; 36; 177 | 431; 397; 0; 99 | |

The two thieves in 3,000 groups, whose siblings were stale, were done after 2.1 and 2.8 s.

| Share of the cores' time, from second 10 to 103: mean; highest machine | Data nodes | Gateways | Workers of the first organization |
|---|---|---|---|
| Computing, in the process | 28%; 31% | 17%; 20% | 37%; 42% |
| Sending, in the network's tunnel | 5%; 6% | 10%; 12% | 5%; 5% |
| Other kernel work, and MinIO | 8% | 12% | 5% |
| Idle, waiting for the disk | 1.5%; 2% | 0 | 0 |
| Idle, waiting for requests | 44% | 54% | 43% |
| Withheld by the host | 13%; 32% | 7%; 47% | 10%; 31% |

| Single requests outside the fault, ms | Typical | Slowest 1% |
|---|---|---|
| The probe's acknowledgement; delivery | 27; 176 | 250; 459 |
| The first organization's, which has all revocations | 33; 172 | 483; 1,114 |
| All devices', with the starved worker | 30; 180 | 47,186; 96,469 |

- **The repairs no longer matter.** 1,986 sends met `REPAIR_REQUIRED`. The gateways sent 1.6 to 1.8 GB/s, and 2.0 in the worst 10 s, against 1.5 in the first run. The service took 53 cores. A harder run of 0.3.0, with
  messages of up to 8 KB, had reached 8.6 GB/s, so that is no like-for-like comparison.
- **The last were last because of the fault.** Four of the five slowest large revocations and all five slowest small ones were reported between seconds 108 and 130. Most of their time was again the wait for a committer, up to 3.9 s.
  The fifth, before the fault, waited 2.8 s for its sibling's commit.
- **The zone.** The probe's delivery p99 was under 1 s after 9 s, apart from four seconds at up to 1.15 s. The first organization's stayed above 1 s until 6 s after the return, and 26 s after the cut.
- **One slow gateway cost as much as the zone.** From second 16 to 32 the probe's delivery p99 was 1.4 to 7 s. The host withheld 70% of one gateway's CPU time then, and the delay ended when that gateway judged itself slow, after 17 s.
- **The acknowledgement** is later than in the first run, by 160 and 60 ms at the median. It now waits for the archive of the account and of each sealed shard. Done did not move, since the refreshes take longer.
- Two data nodes judged their disks slow three times, although a sync took 0.9 ms on average. We did not find out whether the host had stalled them.

## The third run: all of peak.toml
The question: do the defaults carry the whole of `workloads/peak.toml`, with messages of up to 8 KB, all kinds of siblings, a killed leader and two partitions, now that the nodes also isolate organizations,
wrap messages in sealed groups and back every entry up? On one machine the fault test saturates the generator, so it cannot separate the service's limits from the simulator's. A copy at a hundredth of the size passed there.

One checked run at 7160b8e6, with default settings, on 115 virtual machines for 216 core-hours. The push delay was still 150 ms. The layout was the second run's, with MinIO on four machines of its own and without parity.
Node 2 was killed from second 200 to 220, and cut off from 249 to 265. A zone of 3 data nodes and 10 gateways was cut off from 279 to 300. The revocation that the kill should have interrupted was reported only at second 240.

**It failed.** 25,976 of 13.8 million calls failed, and two stolen devices reported a gap at their lockout (P7). All 359 revocations were done, the slowest with an online sibling in 10.5 s.

| Measurement | Result | Goal | Floor | Cause of a miss |
|---|---|---|---|---|
| Violations | **2** of P7 | 0 | | A stolen device reported a gap at its lockout. The probable [cause](bugs/revoked-device-reported-a-gap.md) is fixed |
| Failed calls | **25,976** of 13.8 million | 0 | | Half on one starved worker. The others follow the loss of the zone (inferred) |
| 3,000 groups before any fault: median, maximum (count) | 1.8, **5.4 s** (30) | 2 s | 0.25 s | The last groups wait for one slow committer |
| 150 groups, the same | 1.2, **6.1 s** (300) | 2 s | 0.19 s | The same |
| 3,000 groups around the loss of the zone, the same | 4.3, **10.5 s** (6) | 5 s | | The same |
| After a thief's commits, maximum: 3,000 groups; 150 (count) | 4.8 s (3); **5.1 s** (10) | 5 s | | The same |
| 150 groups, maximum: a restored sibling; one that returns after 20 s (count) | 3.0 s (5); 22.5 s (5) | | | |
| Every group usable on an online sibling, 3,000 groups: median, maximum | 6.3, 16 s | | | |
| The same, maximum: a stale sibling; in 150 groups, a restored one; one that returns | 38; 39; 85 s | | | |
| The probe's acknowledgement p50, p99, outside the faults | **63 ms, 6.6 s** | 15, 40 ms | 7 ms | The p99 is the backlog after two faults. In a median second before them it was 0.35 s |
| Its delivery p50, p99 | **209 ms, 8.0 s** | 40, 200 ms | 12 ms | The same, and [batching](../docs/delivery.md#batching) |
| All devices' acknowledgement p50, p99, outside the faults | **72 ms, 31 s** | | | The same, and starved machines |
| Normal latency after the zone's cut | **Not in the remaining 60 s.** The median acknowledgement stayed at 5 s, and the probe's at 0.15 s | 10 s | | Devices on the large workers kept losing connections, probably because [their machines' links were full](shared-links.md). Their reconnections overloaded a data node |
| Server cores | **73** | 40 | 20 | Each gateway reads every shard |
| Bytes sent | **3.2 GB/s** | 1.5 | 1.1 | Of the bytes to devices, 65% were messages, 20% refreshes and 8% catch-up |

The sources below are each worker's measurements, each node's metrics every 15 s, and `/proc/stat` every 2 s. We recorded neither TCP's counters nor why a connection ended, and that leaves the first cause open.

| Acknowledgement in the median second, ms: p50; p99 | Seconds 10-170 | 170-200 | 200-240 | 250-278 | 280-300 | 305-340 |
|---|---|---|---|---|---|---|
| The probe | 59; 348 | 52; 270 | 67; 18,087 | 44; 212 | 157; 1,359 | 147; 22,020 |
| The median of 18 small workers: the first organization, 1,740 connections each | 69; 737 | 61; 540 | 69; 20,447 | 47; 335 | 188; 2,359 | 143; 26,214 |
| The median of 36 large workers: the other nine, 7,970 connections each | 61; 1,114 | 59; 1,818 | 73; 21,495 | 47; 294 | **5,505; 60,002** | **5,505; 39,845** |
| All devices together | 63; 2,031 | 63; 7,208 | 86; 32,505 | 49; 31,195 | 4,980; 60,817 | 4,718; 40,894 |

### Ranked causes
**1. After the cut, devices on the large workers kept losing their connections.** This is the median of 5 s, and probably the 12,802 failed calls outside the starved worker.

- All 36 large workers had it, and none of the 18 small ones, although both use mostly the same gateways and all shards. Over the run, 4.1% of the large workers' sends had an unknown outcome and 0.35% of the small ones'. So had 2.6% and 0.36% of their authentications. The small workers had one failed call.
- The time was not spent in the service's queues at first. Around second 293 the gateways answered a send in 254 ms on average and held 37 MB of requests, while the large workers' median was 5 to 9 s.
- Gateways answered about 22,000 requests of any kind with `OUTCOME_UNKNOWN`. So about 470,000 of the 495,001 unknown outcomes arose in the client: a connection ended, or the call did. The workload's own reconnections interrupted 61,000 calls.
- From second 279 to 340 the gateways admitted 535,000 handshakes, where the zone's 113,000 devices needed 226,000 to leave and return. They still admitted 8,000 a second at the end. Their unread output grew from 42 MB to 1.1 GB.
- It was not CPU time. The large workers were 29 to 38% idle, and lost 13 to 14% to the host, as before the cut. One that lost 1% had a median of 8 s, no queued jobs, and half its usual traffic in both directions.
- It was not only the limit of connections. `RLIMIT_NOFILE` lowered that to 17,952, which left 13% spare without the zone. Seven gateways reached it and refused 227,000 connections. But the two that stayed full longest kept their connections, and had no unread output.

We infer that something which the connections of one worker share stalls them: the kernel's socket memory, its ports or the machine's tunnel. Pings then time out, and the reconnections sustain the stall. The [peak run of 0.3.0](peak.md) showed the same split between
the small and the large workers. **The service is not cleared:** the small workers are also another organization, and requests are scheduled by organization. Nor do we know that the SDK's read timeout of 2 s does not sustain it.

**2. The reconnections overloaded one data node once the zone was back.** This is the p99 of 22 to 26 s that the probe and the small workers had from second 305.

| Sum over the nodes, each second | Second 263 | 293 | 308 | 323 |
|---|---|---|---|---|
| Handshakes | 688 | 6,769 | 13,010 | 7,546 |
| Membership queries, for users on a gateway that is not their home | 3,000 | 132,000 | 375,000 | 211,000 |
| Reads of records that a gateway's cache lacks | 1,568 | 9,944 | 28,384 | 45,418 |
| Catch-up, MB | 27 | 238 | 373 | 564 |
| Sends that gateways answered | 40,337 | 33,829 | 46,811 | 49,274 |
| Cores of the data nodes | 29 | 33 | 44 | 40 |

- The stores' cache misses rose fourfold, and the data nodes' idle time fell from 36% to 17%. Node 7 had needed a core more than the others throughout, for a reason that we did not find, and then lost up to 25% to its host.
  It was congested 95 to 99% of the time from second 300 to 345, and applied 12,000 commands a second at worst, of 17,000. Node 3, which has the same shards, was congested for 98% and then 43%.
- No node judged itself slow, as designed, since load does not lower a speed. So no leadership moved, and the backlog drained only when the traffic ended.
- The 14.4 million membership queries are the groups of about 96,000 users. A device dials gateways that are not its homes after two failed rounds, and a refusal at the limit of connections counts as a failure.
- Retransmission was small: the gateways answered 42,600 sends a second from the cut on, of 40,000 offered. Catch-up was 25 GB in that minute, a quarter of the bytes to devices. Refreshes were 12.5 GB.

**3. A slow disk on one of the two remaining replicas.** This is the p99 of 18 to 21 s from second 200 to 240, and the kill alone did not cause it. Node 5's syncs went from 0.6 ms to 23 ms at about second 185 and to 70 ms from 200 to 215, with 35% of I/O wait.
We infer that the host stalled its disk. It gave its leaderships away at second 188, and the probe noticed nothing. Node 2 has the same shards, so after the kill their quorum needed that disk. Node 8, which led most of them, applied 4,000 commands a second of 16,500.
The gateways queued 800 MB of requests, and the probe was normal at about second 240. At 12 syncs a second, that was 330 commands for each.
We first blamed the gateways' request windows, whose target is 150 ms. But at their minimum, 30 gateways still have about 4,000 messages in flight to six shards, which limits them that much only at a latency of 1 s. The host may have limited the disk's bandwidth instead. We recorded no disk counters.
The later partition of node 2 alone left the probe's p99 at 0.2 s in the median second.

**4. One starved worker.** Its host withheld 69% of its CPU time from second 200 to 278. It had 13,173 failed calls, and is the whole p99 of 31 s from second 250 to 278, when the median worker's was 0.3 s.

**5. Starved gateways before any fault.** Gateways judged their links slow nine times before second 200, each after losing 35 to 56% of their CPU time, which their tunnels need too. Each then moved nearly all of its devices, up to 12,000.
Four did so between seconds 157 and 168, while a fifth was still almost empty. With those moves came 304,000 handshakes, 342,000 refused moves and 37 GB of catch-up before second 200, and the large workers' p99 of 1 to 2 s.
The rise of all devices' p99 to 7 s from second 170 is mostly one large worker, which lost 40% of its CPU time and had a median of 4.6 s. So withheld CPU time explains the tail before the faults and half of the failed calls, and not the missing recovery.

**6. Refreshes cost bytes, and caused none of the above.** They were 158 of the 800 GB to devices, and 138 GB of them came before second 200, at 0.75 GB/s. Messages were 518 GB, catch-up 65 and other commits 56. No data node's link had a wait in any sample.
A further 309,426 sends, 2.3%, were refused with `DUPLICATE_GENERATION` and took another round trip.

### Other errors
- **268 commits got `TOO_LARGE`,** all on the 12 workers that ran thieves. A simulated thief first omits the abridged signature, and repeats the commit with it after that refusal. We infer that these are all of them: the counters do not name the device.
- **306 "account background step failed"** were all waits for a group shard's ledger, from second 520 on. MinIO's disks had filled up at about second 510, after the measured phase.
- **One "the last object of the backup is damaged",** at second 253, from the new leader of `group-1`. MinIO listed the object, and the read found it missing or corrupt. The line does not say which. The old leader had been cut off 4 s before, so we infer
  that its last write was incomplete in MinIO. The writer interrupted the backup's log, as designed. The metrics show no snapshot of that size from those replicas before second 360.

## What stands in the way
1. Find cause 1. Count the ends of connections by cause on each worker, record `/proc/net/sockstat` and `/proc/net/netstat`, and give one other organization small workers too. That separates the machine from the organization. Raise the gateways' limit of open files.
2. Keep displaced devices on their homes, and let a data node serve writes before membership queries and catch-up. Cause 2 would follow any reconnection of that size.
3. Find out whether syncs of 70 ms alone limit a shard. Virtual time can show that, with one replica down and a slow disk on another. If they do not, cause 3 was the disk's bandwidth.
4. A machine that gets under half of its CPU time has failed each of the three runs. A peak without a failed call needs spare workers, or the simulator must move devices away from a starved one.
5. A large revocation took 7 times its limit at the median. Half of that is still the wait for the last committers: 4 to 5 s in the three slowest, each in a group of 5,000.
