# Saturation of the load generator

## Problem
On 20 shared cores, `headline.toml` breaks no promise, but background latency is in seconds and the report says
`saturated`. The worker needs about 9 cores for 88,000 deliveries a second, the nodes 4, and the 90 siblings and each
refresh the rest. A 3,000-group refresh adds about 350,000 commits for background devices to process.

## What was tried
Single runs on a shared machine. "Reduced" is `headline.toml` with 2,000 users, 69,000 memberships and the same rates.

| Change | Result |
|---|---|
| None | Reduced: acknowledgement p50 102 ms. `Revoke` took 10-15 s, and 21-38 s in the full workload, while every sibling synced the shared disk for each record |
| Together: siblings delay writes that nobody awaits, the inner commit bypasses their write queue, 16 CPU slots a core, conflict backoff up to 4 s, history written in the background | Reduced: p50 13 ms, acknowledgement of a revocation 95 ms. Full: revocations no longer stall, but p50 is 4.6 s |
| Records processed on pooled goroutines, because stack growth was 16% of CPU time and a third of lock waits | Stack growth left the profile. Reduced: 8.1 cores instead of 8.6, but p50 46 ms. Full: still saturated. Not adopted |

With the pool, lock waits moved to the SDK's CPU limiter and the history recorder, on cores with no idle time.
`machine_cpu_fraction` had hidden that by averaging over cores outside the affinity mask, and now counts only the
allowed ones.

## One queue for all work
On 28 cores, 88% busy with other work included, p50 was still 4.7 s, and the backlogged worker used only 10.5 cores.
Whether those two locks or the competing processes set that limit needs a run on an idle machine.

A goroutine dump of a saturated run on 32 cores showed 190,000 background jobs in the limiter's queue, with sends
behind them, and 472 of its 512 slots in `runtime.Gosched`. Commit 890ca2d ran an application's calls first and
yielded only after refresh jobs. One run each, the second beside a full test run, so the comparison is confounded:

| | Worker cores | Acknowledgement p50 | Delivery p50 | 3,000 groups: median, maximum |
|---|---|---|---|---|
| Before | 12.4 | 135 ms | 3.4 s | 1.42, 1.54 s |
| 890ca2d | 9.4 | 401 ms | 24.1 s | 1.80, 3.08 s |

It showed no gain, and strict priority can starve deliveries, so it was reverted.

## Queues by kind of work
Commit 49322e4 queues a closure for each pushed record instead of a goroutine, reuses the slots' goroutines, and serves
calls, messages and commit-only backlogs in weighted turns. Three alternating runs on 6 cores, of `headline.toml` cut to
2,000 users in 40 groups, 750 messages/s and three 560-group revocations by one-core siblings:

| | Worker cores | Acknowledgement p99, ms | Delivery p99, ms | Revocation median, ms |
|---|---|---|---|---|
| 21b84ec | 2.34, 2.46, 2.37 | 1,278, 1,966, 1,475 | 1,868, 1,966, 1,999 | 852, 1,013, 885 |
| 49322e4 | 2.16, 2.07, 2.10 | 94, 86, 70 | 410, 385, 279 | 1,058, 1,193, 1,095 |

Revocations were 20% slower, and we did not establish why. The worker now runs at a lower CPU priority than the
siblings. That, batches of up to 8 jobs (later deleted) and a GC target of 400% (13% of the worker's time before, 8% after) were not
timed apart.

## `headline.toml` on one machine is still saturated
Single runs on a 32-core VM; the second waited 910 core-seconds for its host.

| Commit | Failed calls | Commits/s of 276 | Acknowledgement p50, p99 | Probe's p50, p99 | Cores: worker, nodes, all |
|---|---|---|---|---|---|
| Before these changes | 1,599 | 221 | | | |
| ab150b4 | 34 | 266 | 65 ms, 6.3 s | 13, 104 ms | 12.9, 4.3, 27.8 |
| 1bba097 | 209 | 252 | 127 ms, 10.5 s | 14, 80 ms | 10.9, 4.5, 26.9 |
| b7fcdba with the shorter jobs below | 53 | 259 | 92 ms, 8.7 s | 14, 57 ms | 11.8, 4.3, 27.5 |

The rest, about 11 cores, is 90 sibling processes that each verify the hot groups' 76 commits a second with nothing
shared. The worker spends about 105 µs on each of an estimated 150,000 deliveries a second, a third of it in the X25519
operations and key derivation that each device must do itself. That is 16 cores, so the demand is about 32 of 32. The
failed calls are updates, and reconnects that wait for them.

Two changes were tried on 6 overloaded cores and dropped. One slot a core instead of four lowered deliveries from 25,600 to
20,700 a second (one run each). Jobs of at most 4 records with a yield every 200 µs cut the acknowledgement p50 from 92 and
270 ms to 30 and 43 ms, but raised the p99 from 9 and 12 s to 23 and 29 s, and lowered throughput by 11 and 18%.

[one-machine.md](one-machine.md) has the later profile and the changes that ended the failures.

## What verification got wrong
On separate machines, 12 of 43 revoked users had siblings with different state digests, while every group was verified.
Background devices were still resyncing while the siblings recorded their states one after the other. Everybody now catches
up before any sibling records its state, and the checker names the groups that differ.

In one run every revocation seemed to take 14.7 s longer. That fits a step of the wall clock between the starts of the worker
and of its siblings, which now inherit the worker's offset.

## A worker that falls behind on half of its cores
20,223 online devices and 11,000 messages a second need about 15 cores. On 32 cores shared with other work, the worker ran on 3 to 10,
while 10 to 14 more of its threads waited for a core. We had no idle machine of that size, so the kernel's share of the cause
is not separated from the rest.

The mutex profile had 62 to 85% of its delay in the runtime's heap and stack locks, and 11 to 36% in the lock of the context that
all operations shared. Each operation had a new goroutine, which grew its stack to sign. A holder of those locks that loses its core
stops every thread that allocates. In the block profile of the CPU slots, the largest item was the write lock of the signature
cache. Once deliveries lag, each send first queues for a slot to catch up: 110,000 goroutines and a million jobs waited, and the GC
target of 400% turned that into 45 GB.

Operations now run on pooled goroutines with contexts of their own, and most cache hits take a read lock. Deliveries a second with
3,000 users and 2,500 messages a second, the three versions side by side on an overloaded machine, three times:

| Version | Deliveries/s | CPU for each, µs |
|---|---|---|
| Before | 41,000, 27,900, 39,200 | 70, 91, 69 |
| Pool | 45,800, 36,000, 36,200 | 69, 75, 69 |
| Pool and read lock | 46,300, 33,900, 42,400 | 69, 80, 63 |

At 20,223 devices the pool showed no gain that the noise did not hide: it grows while sends are blocked. Several smaller workers
share none of these locks. An application with one device has no shared cache and sends far less, so the SDK shares the limit only
in a process with thousands of devices.

With a TLS connection for each device, a delivery costs 97 µs and allocates 10 KB: 28% of the time is MLS, 21% the connection and
about 15% the collector, whose cycle over 2.1 GB takes 5 CPU-s. Huge pages for the heap gave 2.12 cores instead of 2.15, and were dropped.

## Why it fell behind
The same workload, with shared connections, fell behind again on 4 to 7 cores while 10 to 25% of the machine was idle, and grew to 46 GB
with nothing counted as skipped. An execution trace showed what the mutex profile had buried under 100,000 waiting sends.

| Cause | Evidence | Change |
|---|---|---|
| The signature cache's read-write locks. One writer parks all receivers of a message, and each keeps its CPU slot | Of 72 slot-seconds, 25 were blocked there, and goroutines that it woke waited 22 s to run | Two `sync.Map`s that replace each other. The cache left the block profile. The recorder's set of views has no lock either |
| A send that waited for a slot counted as started | 135,000 goroutines, which the GC target multiplied | Commit 4e2e0ce counted the oldest call's wait as lag, which left 38,000 goroutines and 25 GB. Reverted: `recall.toml` then had 14,000 to 17,000 failed calls during a backlog that drains by itself. A worker skips only at a lag of 60 s, or beside 200,000 operations |
| The earlier 88 GB | It is the worker's memory limit, 70% of that machine | None |

A process with one device has no such cache. It did share the [unbounded queues](device-backpressure.md).
The gain at this size is not established: other work filled the machine, and the one run of the new build had twice the load and delivered less.
On an idle machine of 8 cores, an overloaded worker made 48,000, 41,000 and 40,000 deliveries a second before, and 51,000 and 52,000 without those
locks. The runs alternated; the last lasted 20 s instead of 25, and another's figure was lost.

## Why reports on virtual machines said `saturated`
Workers had 8 cores and one connection for each device, at the rates of `peak.toml`. Single runs.

| Cause | Evidence | Response |
|---|---|---|
| A worker for siblings has few operations | 2 late ones of 108 set the flag | `saturated_workers` gives the counts. The rule is unchanged |
| The first organization's workers are full during a large revocation | 6 to 7 of 8 cores with 5,300 devices; 44% of that is commits | True. Give it more workers |
| A collection delays operations by 0.3 to 1 s | Assists took 2.2 to 3.5 CPU-s of each cycle with 10,700 connections, and 3.8 to 5.3 with 14,200, half of it in the connections' readers. The runtime makes each goroutine scan 64 KB at its first allocation | True, for 2 to 5 s of each minute. Plan for 11,000 connections |
| Page faults while the heap grows | A worker used 3.4 cores until its first collection, and 2.5 afterwards | It touches those pages in set-up, for 5 to 7 s |
| A stall makes devices reconnect, and `connect` then searches for a port | 63% of the CPU time of a worker that never recovered. In isolation a connection cost 65 µs, and 5,200 µs once 14,000 sockets were in TIME_WAIT | Limit `tcp_max_tw_buckets`, with which that cost stayed under 90 µs. Closing with a reset did the same, but was reverted: it discards requests that a real device would still deliver |

With 14,300 connections and without the last two changes, two workers skipped 473,000 of 1.3 million operations. Their nodes were also too
small. The one with huge pages used 3.0 cores instead of 4.3 and recovered from each stall, but the machines differed. With 10,700
connections, the touched pages, resets and huge pages, three workers used 3.0 cores each and skipped none. The lag's p99 was 16 ms, and one worker started 1.6%
of its operations late. The acknowledgement p99 was 246 ms against the probe's 44, so the tail of `traffic` is the generator's. The changes were not timed apart.

The rest of a delivery's profile is flat. It allocates 9.5 KB, of which 30% is the standard library's two AES-GCM keys. A device's entry for
a group shrank from the size class of 576 bytes to 480, and the simulator's record of it from three objects to one. A sibling spends 38% of
its time writing to SQLite and 29% on records; preparing statements once removed a further 4% that parsed them. A connection still has two goroutines.

## Balance
The first organization of `peak.toml` has 42 to 48% of the deliveries' cost, but had 30% of the workers, because set-up counted for half.
It now counts for a fifth, and the other organizations keep enough workers for their connections. Rounding shares to whole workers
had given some 16,000 devices and others 10,700, so a boundary now moves by at most an eighth of a share.

## Cost of a connection
One worker ran 4,000 users of `peak.toml` with 6,489 connections, the same rates for each user, messages of up to 8 KB and no revocation. Single runs
on a shared machine.

| | `GOMAXPROCS=32`, 60 s | `GOMAXPROCS=4` and 11 GiB, 340 s |
|---|---|---|
| Cores, for 16,000 deliveries a second | 3.4 | 2.0, with 5.6% of the operations late |
| Share of the scheduler, MLS decryption, the connections' readers | 18, 22, 23% | 9, 23, 29% |
| Live heap for each connection, near the end | 290 KB | 490 KB |

The connection itself is under a tenth of that heap. The rest is 150 groups: 80 KB of entries, about as much of MLS state, and secret trees that
grow with each new sender of an epoch, to 110 KB. Resident memory is three times the live heap because of the GC target, so a worker that reaches its
memory limit is not thereby short of memory.

Two changes were timed side by side at half that size, on three seeds:

| Version | Worker cores |
|---|---|
| Before | 1.28, 1.50, 1.16 |
| The worker's sockets use `rawsocket` | 1.29, 1.42, 1.13 |
| Also, the SDK's WebSocket read buffer has 256 bytes instead of 4 KiB | 1.19, 1.42, 1.15 |

Together they save 1 to 7%, which is near the noise. No item of the profile would halve a worker. The 205 core-hours of a peak run are 746 cores
for 16.5 minutes, of which 6 are measured, so the time for which machines are held matters more.
