# Figures of the first release

These measurements describe commit 169307f and the builds before it, which is what "current" means below.
[Performance](../docs/performance.md) has the present figures.

Figures are measured, and rooflines calculated. A figure in bold misses its goal. A cause is called
inferred unless a profile or an experiment shows it.

| Hardware | Description |
|---|---|
| Separate machines | AMD EPYC virtual machines of 8 cores and 32 GB unless stated, 2-4 ms apart, whose speeds differ by up to 2x. Their network tunnels use their own cores and carry 140-220 MB/s per machine |
| Idle machine | One AMD EPYC virtual machine of 32 cores that runs nothing else |
| Shared machine | One AMD EPYC (Zen 4) machine of 32 cores, loaded by other work |

The processors have AVX-512 IFMA, which phones lack ([Cryptography](#cryptography)). No ARM device was measured.

## Revocation

```sh
go build -o bin/ ./cmd/...
bin/korvel-sim run workloads/headline.toml --report report.json
```

Times run from the report until a client hears the result, under the workload's traffic. Each workload
ran once on [separate machines](../docs/workloads.md#many-machines) with 3 nodes. No run had a violation, and every group was verified.

| Workload and case | Users | Done: median, maximum | Goal | Lockout, maximum (goal 250 ms) |
|---|---|---|---|---|
| `headline`, 3,000 groups | 5 | 1.12, 1.32 s | 2 s (roofline 1.26 s) | 111 ms |
| `headline`, 150 groups | 40 | 0.23, 0.26 s | 0.5 s (roofline 0.17 s) | 110 ms |
| `siblings`, 3,000 groups, reporter killed halfway | 1 | 1.29 s | 5 s | 132 ms |
| `siblings`, 3,000 groups, 60,000 commits behind | 1 | 2.19 s | 5 s | **325 ms**\* |
| `siblings`, 1,000 groups; stale, current and restored race | 2 | 1.06, 1.23 s | 5 s | **296 ms**\* |
| `siblings`, 300 groups, from an offline sibling's return | 1 | 2.18 s | 5 s | 59 ms |
| `phones`, 3,000 groups | 1 | 17.6 s | 25 s (roofline 17.1 s) | **773 ms**\* |
| `phones`, 150 groups | 10 | 2.12, 2.63 s | 4 s | **713 ms**\* |
| `recall`, all at once | 400 | 7.09, 11.49 s | 20 s | 213 ms |

\* Includes starting the reporter's process and connecting over its shaped link.

A roofline assumes one sibling's cores and uplink. Online siblings share the refresh, so they can beat it.

| Workload | Commit, seed | Workers | Other users' acknowledgement p99 during revocations (goal 50 ms) |
|---|---|---|---|
| `headline` | d69aec8, 602 | 13: 5 for siblings, 1 for the probe | 46 ms for the probe; **70 ms** for background devices |
| `siblings` | 8cade0f, 503 | 3 | 24 ms |
| `phones`, nodes of 4 cores | 7547201, 404 | 3 | 47 ms |
| `recall` | 7547201, 405 | 7, saturated | |

Background devices wait for their own workers, which reach all 8 cores during a 3,000-group refresh. A node then sends a mean of
124-153 MB/s instead of 21-30, and a TCP handshake between nodes, which involves no Korvel code, has a p50 of 4.4-4.8 ms instead of 2.3-2.8.
An acknowledgement needs three round trips. The nodes' machines average 4-5 busy cores; in their profiles, admitting commits takes 19%,
writing to clients 13% and applying 13%.

### On one machine

The idle machine, as root, three runs of each workload with no violation or failed call. `headline.toml` needs up to 32 GB.
The [journal](one-machine.md) has the profile and the roofline.

| | Each run | Goal |
|---|---|---|
| `headline` (00e9652, seeds 8101-8103): 3,000 groups, maximum | 1.64; 1.51; 1.28 s | 2 s |
| 150 groups, maximum | 293; 261; 245 ms | 500 ms |
| Lockout, maximum | 125; 100; 95 ms | 250 ms |
| Acknowledgement p99 during revocations, probe | 30; 38; 36 ms | 50 ms |
| The same, background devices | **573; 287; 393 ms** | 50 ms |
| `recall` (a083fce, seed 612): 400 users, maximum | **22.1; 23.9; 20.6 s** | 20 s |
| Lockout there, maximum | **482; 2,588; 344 ms** | 250 ms |

These figures depend on the simulator's scheduling, which gives background devices and other users' siblings a lower CPU priority.
The worker gets under 6 cores during a large refresh, and the reports mark it as saturated. Lowering a sibling's priority needs root:
one run without it, while other work took 3 to 7 cores, had a maximum of **2.05 s**. Siblings in 3,000 groups peak at **141-164 MB** under this traffic.

With fewer cores, background calls time out. On 11 cores of the shared machine, `recall.toml` took 53 s and 10,149 calls failed.

### The refresh alone

`bin/korvel-sim run internal/deviceengine/testdata/refresh.toml`: 3,000 groups, two siblings, 50 ms. Everything runs on
8 cores of the shared machine. Three alternating runs:

| Link | Shared by the siblings (default) | One sibling | Roofline of one sibling |
|---|---|---|---|
| 50 Mbit/s, bound by the 8 cores | 1.12, 1.31, 1.70 s | 1.38, 1.90, 2.13 s | 1.34 s |
| 8 Mbit/s | 3.98, 3.99, 4.02 s | 7.34, 7.32, 7.30 s | 7.9 s before compression |

The reporter peaks at 131-133 MB (goal 150 MB), of which 44 MB is the simulator's executable. In one run of
`siblings.toml` a current sibling peaked at 146 MB, and the stale one at **160 MB** while it read its backlog after done.

A stale sibling took 2.01 s with 60,000 missed commits and 2.08 s with 600,000 (second block of `siblings.toml`,
light traffic, idle machine, one run each). The limit is downloading about 9 MB of pruned trees. Replay and resync
break even at two commits per group.

## 200,000 users at peak traffic

One run of `peak.toml` at fdcedf5 on 112 separate machines: 18 data nodes in 3 zones, a gateway-only node and 93
workers. There are 18 account and 54 group shards, and the group and block caches have 3 GiB each. The faults were injected from outside.

```sh
korvel-sim run workloads/peak.toml --profile profile.json --skip-faults --worker-index I --worker-count 93 \
    --sibling-worker-count 31 --first-organization-worker-count 16 --probe-worker --history workerI.history
korvel-sim check worker*.history --faults faults.json --report report.json
korvel-sim plot report.json --output-directory journal/figures
```

It has 709,538 devices, 318,301 of them online, and 30.1 million memberships; set-up took 505 s. Checking 2.5 GB of
histories took 42 s and found no violation, and all 138,076 refreshed groups were verified. The report marks the load
generator as saturated, so latencies are those of the probe, which has a machine of its own. Background devices
[share](../docs/workloads.md) connections, about 50 on each, and public MLS results.

| | Result | Goal |
|---|---|---|
| Messages, commits and deliveries per second, over 300 s | 39,616; 2,057; 1,077,758 | 40,000 and 2,000 offered |
| Failed calls | 2,473 of 12.6 million | |
| 3,000 groups, 30 users: median, maximum | 1.53, **2.31 s**; the other 29 within 1.86 s | 2 s (roofline 1.32 s) |
| 3,000 groups, the account's leader killed after 0.5 s | 1.53 s | 5 s |
| 150 groups, 300 users: median, p99, maximum | 0.38, **0.78**, 1.16 s | p99 0.5 s (roofline 0.17 s) |
| Lockout, 331 users: median, maximum | 215, **1,157 ms**; 93 over the goal | 250 ms |
| Acknowledgement p50, p99 outside faults | 41, **135 ms** (workers: 42, 193 ms) | p99 50 ms |
| Delivery p50, p99 outside faults | 201, **279 ms** (workers: 80, 279 ms) | p99 250 ms |
| Server CPU, mean | **44.7 cores**; 42.6 before the first revocation | 32 |
| Sent by all nodes | 1.2-1.5 GB/s | |

| Fault | Worst acknowledgement p99 of a second | Latency normal after (goal 5 s) |
|---|---|---|
| The account's leader killed at 200 s | 1.1 s | 1.5 s |
| A hot group's leader cut off at 241 s | 1.9 s | 3.0 s |
| Power loss of the gateway-only node at 264 s | 0.6 s | 2.0 s |
| A zone of 6 nodes cut off from 276 to 297 s | 25.7 s (p50 0.04-0.72 s) | **Not before the run ended** at 300 s |

A second is normal if each p99 is within twice that outside faults. The delivery p99 also reached 0.9-1.7 s in three
seconds between 225 and 237 s, after the killed node had returned; the cause is not established.

![Revocation progress](figures/revocation_progress.svg)
![The probe's latency through four faults](figures/probe_latency.svg)

### Causes of the misses

Profiles and metrics are from two of the data nodes.

**CPU.** The benchmarks below give a roofline of about 13 cores without commits: 1.6 for messages, 8.7 for deliveries and 2.3
for reconnects. They assume large batches, whereas 40,000 messages/s over 54 shards are 2-4 for each Raft round.
System calls are 17% of the profile, spread over its rows.

| Gateway | Applying entries | Peer connections | Raft and log | Validation and reads | Scheduler | Compaction | Garbage collection |
|---|---|---|---|---|---|---|---|
| 35% | 13% | 12% | 12% | 10% | 9% | 5% | 4% |

**Acknowledgement and delivery.** The roofline is 10-19 ms: three round trips, a log sync of about 1 ms and a pacing period of 3-6 ms.
The gateways measured a mean of 35-38 ms, so the delay is inside the cluster, but shards were not congested and half the cores were idle. The inferred cause is
that requests miss pacing stages on this network; no trace was taken. The p99 also rises with each large revocation, every 6 s.
Delivery adds up to 180 ms for which a busy gateway batches pushes.

**Revocations.** Of the 88 small revocations that overlapped a large one, 38 took over 0.5 s; of the other 212, 8 did. The slowest
large one progressed evenly at about 60% of the usual rate. The inferred cause is a slow machine under its siblings.

**Failed calls.** 2,464 are Update commits that timed out after 60 s. Such waits began with the first revocations, long before the faults. They are inferred to be in the four
groups that are offered 20 Updates a second, where that build accepts one for each turnaround of a device. In the current build, waiting
Updates [share a commit](#busy-groups).

**Zone loss.** The remaining machines had 4-6 of their 8 cores busy, and one shed 113,000 subscription requests. Without a zone, each
write waits for the slower of two replicas, and that build's send windows then shrink below the offered rate. That is
[reproduced](reconnects.md) on one machine and inferred for this run. The next section measures the current build at the
same load per node; `peak.toml` has not been run on it.

### Losing a third of the nodes

One run of `failover.toml` at 673a239 on 18 separate machines: 3 nodes, 30,000 users, 48,000 online devices and 6,600 messages/s.
It had no violation or failed call, and all 20,769 refreshed groups were verified. Latencies are the probe's.

| | Result | Goal |
|---|---|---|
| Latency normal after a kill | 2.8 s | 5 s |
| The same after a partition that moves about 45% of the devices, with a large revocation 2 s later | **6.9 s** | 5 s |
| 3,000 groups, 4 users, two of them during a fault: maximum | 1.99 s | 2 s |
| 3,000 groups with an active thief and a node down | 2.44 s | 5 s |
| Acknowledgement p50, p99 outside faults | 18, **129 ms** | p99 50 ms |
| Cores per node before the faults | 1.65-2.02 | |

The report gives 19.8 s for the kill, because a large revocation 18 s later raised the acknowledgement p99 of the two remaining nodes to 0.35 s for two seconds.

### The same population on 700 machines

One run of `peak-short.toml` (60 s, seed 8, 8cade0f): 18 data nodes as above, 12 gateway-only nodes of 4 cores, 663 workers of 1 core and
4 GB, and 7 workers of 8 cores for the siblings and the probe. The flags are `--worker-count 670 --sibling-worker-count 6
--first-organization-worker-count 150 --probe-worker`. Set-up took 624 s. There was no violation and no failed call, and all 25,566 refreshed groups
were verified. The report marks the load generator as saturated, so latencies are the probe's. No run has had 1,000 machines.

| | Result |
|---|---|
| Messages, commits and deliveries per second | 40,016; 2,087; 1,043,351 |
| 3,000 groups, 5 users: median, maximum | 1.39, 1.55 s |
| 3,000 groups, the account's leader killed after 0.5 s | 1.74 s; latency normal after 1.5 s |
| 150 groups, 50 users: median, maximum | 0.31, **0.55 s** |
| Lockout, 56 users: maximum | **364 ms** |
| Acknowledgement p50, p99 outside the fault | 27, **90 ms** |
| Delivery p50, p99 outside the fault | 180, 238 ms |
| Server CPU, mean | **51 cores**, 11 of them on the gateway-only nodes |

## Faults

| Test | Result |
|---|---|
| `audit.toml` on separate machines (cca4563, one run): 8 nodes pinned to 2 cores, with partitions, kills, pauses, a slow, an old and an empty disk, a new node, and power losses of one node, a zone and all ([schedule](multi-machine-runs.md#the-final-fault-test)) | No violation or failed call, and all 13,040 groups verified. 119 revocations took at most 14.7 s; the 90 of about 60 groups had a median of 0.25 s |
| `faults.toml` on 32 cores (cca4563, seed 611, one run) | No violation or failed call. 3,000 groups with the account's leader killed: 1.12 s. 40 users of 200 groups: median 0.32 s, maximum 15.4 s. On 24 contended cores, 38,002 background calls failed |
| 189 runs of `random.toml` and generated workloads on 12 builds after 77adfb0, four of them at cca4563 | No violation. Ten runs on saturated cores had failed calls |
| `overload.toml`: three nodes on one core, on each of five separate machines (cca4563) | No violation. The slowest of six revocations of 100 groups took 2.0-4.3 s, while 4 to 74,202 background calls failed. On the busy shared machine, one of five runs took **23 s**; the cause is not established |

## Durable messages

```sh
cd benchmarks
go run ./throughput -rates 40000,0,40000 -duration 10s -warmup 2s   # and with -system nats
```

Three server processes, each pinned to 4 cores of the idle machine, share one disk and one clock, which helps pacing.
Both systems get 400 B messages, Zipf 0.8 over 100,000 groups or subjects, on 60
connections with at most 8,192 in flight, and no receivers. Korvel (a21f654) uses TLS and authenticated sessions,
and its groups have one member each. NATS JetStream 2.15.3 has 3 replicas, `sync_interval: always`, no
TLS, and 6 streams, the best of 1 to 48. Every Korvel message is read back and compared, and 2,000 NATS
messages. Median (range) of three alternating runs:

| | Korvel | NATS JetStream | Goal |
|---|---|---|---|
| Messages/s, closed loop | 263,000 (252,000-272,000) | 111,000 (95,000-119,000) | 2x; the pairs give 2.11, 2.46 and 2.78 |
| Server CPU per message there, all replicas | 37 µs (37-39) | 82 µs (76-90) | |
| Acknowledgement p50 at 40,000/s, both phases | 10.0 ms (9.7-10.6) | 20 ms (17-45) | |
| Acknowledgement p99 at 40,000/s, both phases | 17.1 ms (16.4-18.8) | 106 ms (75-207) | 20 ms |
| Server cores at 40,000/s, first phase | 3.03 (2.80-3.04) | 7.07 (7.01-7.12) | Half; the pairs give 40, 43 and 43% |
| The same, 2 s after the closed loop | 3.41 (2.93-**3.97**) | 7.33 (7.29-7.47) | Half; 40, 46 and **54%** |

The roofline at 40,000/s is 1.5 cores, the cost with full batches. The inferred cause of the last phase's excess is compaction of what the
closed loop wrote. In a profile of a prototype on the shared machine, client connections and applying take about a quarter each
([journal](server-cpu.md)).

### Scale-out

Separate machines of 4 cores, four group shards per node, and one generator for every three nodes. One run each at 47392c8; median of the last three phases.

```sh
throughput -profile profile.json -start-time T -groups 50000 -connections 72 -in-flight 12288 \
    -rates 0,0,0,0,0,0,0,0 -warmup 0s -duration 10s
```

| Nodes | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| Messages/s | 115,000 | 175,000 | 290,000 | 581,000 |
| Share of linear (goal 80%) | | **76%** | **63%** | **63%** |

A message costs 54 µs with 3 nodes and 74 with 24: 96% of requests are forwarded instead of 67%, a node makes
five times as many peer writes, and peer connections grow from 10 to 19% of the profile. From 12 to 24 nodes, throughput doubles.

### Idle nodes

`go test ./internal/cluster/benchmark -run '^$' -bench 'Idle' -benchtime 1x`: complete node processes on one machine, six shards
per node. The first two columns are the range of three runs of an earlier build, the others one run at 848237b.

| Nodes | 3 | 9 | 30 | 100 |
|---|---|---|---|---|
| Cores per node | 0.029-0.034 | 0.033-0.041 | 0.056 | 0.068 |
| MiB per node | 39 | 41 | 48 | 66 |

A node of that earlier build had 12, 29, 102 and 294 peer connections (`go run ./internal/cluster/benchmark -nodes N -shards 6N -cores 1 -rate 0`).
A placement plan takes 2.6 ms for 100 nodes and 31 ms for 1,000 (`go test ./internal/cluster -run '^$' -bench Plan`).

## Delivery

```sh
go test ./internal/gateway -run '^$' -bench Delivery -benchtime 1x -cpu 4
# last row: -devices 26700 -gateways 12 -devices-per-connection 64
```

One gateway with 10,000 devices, each with 150 subscriptions and receiving 2.8 records of 400 B a second, the rate
of `peak.toml`. Clients are another process, over loopback and TLS. A model replaces Raft and storage. Memory is live heap plus
stacks, the leader's subscription index included; the garbage collector can double the heap. Median (range) of three runs:
the first two rows on the idle machine before frame buffers were pooled (9e82673), the last on the shared machine.

| Transport | Devices per connection | CPU per delivery (goal 15 µs) | p99 (goal 250 ms) | Memory per device (goal 32 KB) |
|---|---|---|---|---|
| WebSocket (SDK default) | 1 | **24 µs** (21-25) | 184 ms | 28 KB |
| gRPC | 1 | **30 µs** (28-31) | 184 ms | **54 KB** |
| WebSocket | 64, as in the simulator | 8.1 µs (7.5-8.3) | 149 ms | 11 KB |

The write system call is about half of the profile. It costs 17 µs here, or 12 with io_uring, and carries 1.5 records, so the roofline is 8-11 µs per delivery. An io_uring
prototype reached 19 µs ([journal](push-transport.md)). Connecting a device costs 2.0-2.3 ms of CPU, 0.6 ms of it TLS.
The cache of recent pushes, which the table predates, raises a WebSocket device to 29.5 KB. A subscription takes 74 B, and renewing
a group's after a leader change 2.9-3.5 µs (`-bench Subscriptions -devices 11000 -gateways 12`).

## Stored state

```sh
cd benchmarks
go run ./state -profile profile.json -memberships 100000,5000000,14000000
go run ./state -nodes 1 -memberships 100000,3750000,37500000 -fill-timeout 370s -duration 10s
```

Each stage times 2,000 sends, 1,000 fetches and 200 commits a second in groups drawn uniformly. Trees are blank, and there are no
KeyPackage pools. A node of the peak run holds 5 million memberships; the goal of ten times that was not reached. One run each:

| Cluster | Memberships per node | p99 of send, fetch, commit in ms |
|---|---|---|
| 3 separate machines, 9 GB of memory each (fdcedf5) | 0.1 million | 29, 28, 32 |
| | 5 million | 22, 22, 24 |
| | 14 million: 19.2 GB, nearly the whole disk | 22, 22, 24 |
| 1 node on the idle machine, files in the page cache (e424c69) | 0.1 million | 10.1, 8.0, 12.4 |
| | 24.75 million: 38.6 GB, ended by `-fill-timeout` | 9.9, 8.7, 11.9 |

No write stalled. With 19.2 GB a node had an RSS of 2.1-2.2 GB, restarted in 0.9 s, and was rebuilt from an empty disk in 370 s and 329 MB; a
snapshot's sender is capped at 64 MiB/s. With 38.6 GB it had 2.9 GB and restarted in 1.1 s.

| Cost | Result |
|---|---|
| Disk per membership and replica | 1.1-1.2 KB; 1.4-1.5 KB in two runs of `-nodes 1 -memberships 2200000` |
| Disk per 500 B message and replica | 560-840 B |
| Server CPU per join, all replicas (shared machine, three runs) | 0.33-0.40 ms with `-memberships 300000`; 1.08-1.09 ms in `peak.toml` cut to 800 users |
| Bytes between 3 nodes per join in that workload | 5.7 KB |

## Busy groups

Workloads with one hot group, on 4 cores of the shared machine, three runs. The commit acknowledgement p99 is 27-54 ms with 300
members and 20 commits/s, and 50-107 ms with 30 members and 200 commits/s, where the capacity is about 255.
Admitting a commit in a blank tree takes 0.13 ms for 50 members and 2.0 ms for 5,000, or 0.19 and 4.5 ms if the tree
must first be decoded (`go test ./internal/group -run '^$' -bench AdmitCommit -cpu 1`, one run).

At a round trip of 100 ms, 400 leaf updates at 20 a second in a group of 300 share commits, and take a median of 636-681 ms and at most 2.3 s
(`go test ./internal/e2e -run xxx -bench BusyGroup -benchtime 1x -round-trip 100ms`, three runs).

### After a malformed commit

`malformed-commit.toml` with seeds 11 to 13 at e3f930f, on 5 cores of the shared machine; for 5,000 members, replace each 2000 in the file.
Median (maximum) of three runs, in which no message was lost. Simulated devices share the download of the tree.

| Members (online devices) | Revocation done | Slowest send or commit | Every online device reads again |
|---|---|---|---|
| 2,000 (1,200) | 230 (305) ms | 1.3 (1.5) s | 1.2 (1.6) s |
| 5,000 (3,000) | 209 (253) ms | 5.4 (5.9) s | 5.8 (6.2) s |

## MLS commits against other implementations

`interop/run -run '^$' -bench . -benchtime 20x -cpu 1`, three runs, on one core of the shared machine. The implementations alternate on trees of the same shape, and the members' epoch authenticators are compared after each commit. "Create" runs from the state to the encoded commit and new state; "process" from the encoded commit to the new state. Neither includes a GroupInfo or a disk. mls-rs 0.57.0 uses AWS-LC. OpenMLS 0.9.2 uses RustCrypto, and its time includes writes to its in-memory store. Both are release builds.

Range of the three means, in µs:

| Groups | Operation | Korvel | mls-rs | OpenMLS | Lowest ratio to the faster peer |
|---|---|---|---|---|---|
| 20 size-weighted quantiles of `headline.toml`, 5% tree fill | create | 447-504 | 3,372-3,655 | 5,159-5,541 | 7.2x |
| | process | 208-236 | 872-943 | 2,689-2,895 | 4.0x |
| The same with AVX2 (`GODEBUG=cpu.avx512ifma=off`, six runs) | create | 813-942 | 3,192-3,548 | 4,927-5,429 | 3.7x |
| | process | 298-341 | 840-931 | 2,608-2,858 | 2.7x |
| 3 members | create | 157-194 | 414-498 | 544-1,013 | 2.4x |
| | process | 135-146 | 244-273 | 425-482 | 1.8x |
| 5,000 members, full tree | create | 429-502 | 44,149-60,982 | 46,414-61,622 | 103x |
| | process | 269-326 | 11,741-16,298 | 43,297-58,968 | 44x |

The goals are 2x over the headline's sizes and 10x at 5,000 members. With four threads each (`-cpu 4`), the lowest headline ratios are 6.3x and 4.0x.

At 5,000 members with a full tree, the service validates a commit and its GroupInfo and encodes the tree delta (1.7 KB) in 148 µs. With a blank interior, creating the 411 KB commit takes 75 ms of one core and validating it 2.6 ms (`go test -run '^$' -bench . -cpu 1 ./mls`, one run).

### Cryptography

`go test -bench . -cpu 1 ./mls/ciphersuite`, cipher suite 1, shared machine. Microseconds, range of three alternating runs.
`GODEBUG=cpu.avx512f=off` selects AVX2 and `GODEBUG=cpu.avx2=off` the libraries, which ARM uses. A refresh is mostly batch encryption.

| Operation | AVX-512 IFMA | AVX2 | CIRCL and standard library |
|---|---|---|---|
| HPKE encryption to 1 recipient | 30-37 | 53-62 | 74-87 |
| HPKE encryption to 64 recipients | 680-803 | 1,640-2,126 | 4,758-5,142 |
| HPKE decryption | 22-25 | as the libraries | 41-45 |
| Derive 8 key pairs | 24-31 | 50-88 | 223-241 |
| Sign | 13-17 | 14-15 | 33-41 |
| Verify | 26-32 | 48-62 | 68-93 |

## Other operations

`go test ./internal/e2e -run xxx -bench 'ManyGroups|LargeGroup|Server' -benchtime 1x -count 3` at 8cade0f, shared machine, 3 nodes on loopback (no added delay), device with SQLite store. Groups: 60% of 2 members, the rest 3-50 (smaller than the headline's). Median (worst), ms.

| Operation | 150 groups | 3,000 groups |
|---|---|---|
| Open the store, connect and send one message (in process, warm page cache; goal 300) | 24 (27) | 45 (50) |
| Reconnect and read one message | 19 (21) | 71 (71) |
| Reconnect and read 50,000 messages and 2,500 commits | 820 (820) | 677 (799) |
| Sync with nothing new | 13 (14) | 120 (121) |
| Link, until every group is usable | 121 (121) | 1,197 (1,449) |
| Recover, until done (150 groups: 6a370b7, 5 cores) | 194 (237) | 818 (2,480) |
| Start a process (GOMAXPROCS=4), revoke, until done | 135 (145) | 1,287 (1,810) |
| Peak RSS of that process, MB (goal 150) | 55 (56) | 94 (94) |
| Status with every group pending | 3 (3) | 19 (22) |

| Operation | 50 members | 5,000 members |
|---|---|---|
| Create, claims included | 28 (31) | 628 (759) |
| Be added and join | 15 (17) | 131 (144) |
| Update in a blank tree | 6 (9) | 31 (58) |
| Send; the first is the slowest | 5 (5) | 8 (76) |

Rebuilding an empty node of 90 MB takes 1,340 (1,354) ms. Other sizes, on the shared machine, one run each, in ms:

| Flags | Results |
|---|---|
| `-group-counts 1700 -round-trip 50ms` (50 Mbit/s, 8 cores) | Open, connect and send 378; reconnect and read 1, 5,000 and 50,000 messages 186, 679 and 5,321; sync 187; link 2,169; recover 2,208 |
| `-member-counts 1300` on that link | Create 594; be added and join 291 |
| `-group-counts 9000` (6 cores) | Open, connect and send 115; link 2,763; start and revoke 3,664, in 132 MB |

## Simulator

Set-up of `headline.toml` takes 157-178 s on the idle machine (two runs) and 85 s on 13 workers. A simulated member spends 42-46 µs
on a commit and 11-19 µs on a message. It holds 1.2 KB of its own, and 17 KB with twenty messages in each retained epoch
(`go test -run '^$' -bench MembersOfOneProcess -benchtime 20x -cpu 1 ./mls`, shared machine, three runs).
