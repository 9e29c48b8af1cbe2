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
to the account add 3 and 10 ms, so 150 groups need about 190 ms. Validating and applying a commit takes about 1 ms of a core on three replicas ([Performance](../docs/performance.md#components)),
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
