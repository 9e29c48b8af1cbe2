# Figures of 0.3.0

These measurements have not been repeated on 0.4.0. [Performance](../docs/performance.md) describes the hardware. A result in bold misses its goal.

## Revocation

An earlier build of 0.3.0 ran on one idle machine of 32 cores **without AVX-512**, with
[shortened workloads](replacement.md#results) and derived populations. No call failed. These runs were timed but not checked, and the versions alternated.
The last two rows were not alternated with 0.2.0, and their first runs also lacked CPU time.

| Workload and case | Done | 0.2.0 | Goal | Floor | Cause of a miss |
|---|---|---|---|---|---|
| `phones`, cold: 3,000 groups; 150 | **1.58; 1.05 s** | | 1.5; 1 s | 0.8 s | The cold start takes 0.65 s |
| `siblings`: crashing; stale; racing | 1.20; 0.88; 0.94 s | 0.77; 1.24; 0.74 s | 1.5 s | | |
| `recall`, 400 users | **27.0; 12.7; 17.5 s** | 21.4 s | 6 s | 1.5 s | The traffic takes 25 of the 32 cores before the report |
| 2,700 groups, one core, 3 Mbit/s, 280 ms, overloaded nodes of one core | **6.9**; 4.2; 4.6 s | 7.4 s | 5 s | 3.3 s | The nodes' processors. Without overload it takes 2.7 s |

After done, a sibling must still read each group's commit. Its last group is usable 2.3 to 2.4 s after the report in `headline` (0.5 s with 150 groups),
**21 s** after 60,000 missed commits and **49-53 s** at 3 Mbit/s. A call on one group does not wait for the others.

`-bench AfterFlood` times a phone in 3,000 groups, with 2 cores and 8 Mbit/s, after a thief has used every [quota](../docs/limits.md#quotas) in one of
[eleven ways](quotas.md#larger-groups). Each flood ran once or twice on the shared machine, with scheduling priority.

| Groups; colleagues' devices online | No flood | After a flood | Goal | Cause |
|---|---|---|---|---|
| Those of `phones.toml`; none (three floods) | 18.7 s | 21-34 s | 60 s | |
| Of 190 members on average; none | 53-54 s | 54-58 s; **70 s** once, on an overloaded machine | 60 s | The commits take 47 s of the uplink |
| The same; 30% | **3.6 s** | 2.4-**17.4 s** | 3 s | One process runs all 600 colleagues. The slowest floods replace leaves |

In Chromium on the shared machine, a device in 3,000 groups of two is linked in 7.3-9.2 s. It revokes in 0.36-0.41 s with a colleague online (goal 3 s) and
in 13.5-14.4 s without, with no main-thread task over 50 ms (three runs of `go test ./web -run none -bench Revocation`).
`-bench 'Incident|ManyUsers'` [times the other features](feature-timings.md).

## New leaves in a repair

A member who needs a [new leaf](../docs/repair.md#recovery-entries) adds 670 bytes to the commit, and its devices download the tree. In release 0.3.0 with siblings online, those were the members whom the revoked device had welcomed:

| Three seeds | Leaves replaced | All bytes that the nodes sent |
|---|---|---|
| 100 revocations in a group of 1,000, with 45% of the devices online | 5, 7, 4 | 791, 782, 735 MB |
| The 140 revocations among 230 members | 34, 39, 34 | 1,358, 1,314, 1,330 MB |

## Faults and full links

Single runs on separate machines with AVX-512, whose load generators were saturated at times.

`reconnect-storm.toml` with further faults: 105,000 connections, 3 data nodes, and 9 gateways of 6 cores. *Normal* is a delivery p99 under 1 s for all devices.

| Fault | Normal: goal; result | Slowest lockout from a cold phone (goal 3 s) |
|---|---|---|
| A gateway is killed | 5 s; **7 s** | 1.8 s |
| A gateway is paused for 10 s | 5 s; **17 s** | 2.2 s |
| A gateway has 40 ms of jitter for 15 s | 5 s; **31 s** | 1.0 s |
| A zone is cut off for 20 s, leaving 2% of spare connections | 10 s; **not during the outage, and 17 s after it** | 2.9 s |
| All nodes restart | **Not within 80 s; 297 failed calls** | **17.6 s** |
| The same at a third of the size | **50 s**; no failed call | **4.2 s** |

The lost zone cost about 1.1 handshakes for each move, and its slowest revocation of 3,000 groups took **5.7 s** (goal 5 s). The two runs had 3 violations
of P7: a connected device lacked a record until it synced. The cause of the one that could be traced is [fixed](recovery.md#a-lost-push), and the runs were not repeated.
They also precede [four changes for restarts](recovery.md#a-restart-of-all-nodes), with which 6,600 connections on one machine are normal in 15 to 22 s (floor 8 s).

In [virtual time](virtual-time.md#release-030), a gateway with a fifth of its bandwidth delayed lockouts by up to **4.8 s** (three seeds).
There a [gateway's devices](recovery.md#one-gateway-in-virtual-time) are normal 3 s after a kill and **6 s** after a pause (one seed), and **7 to 11 s** after that limit.
With 40 ms of jitter their p99 over the fault is under 0.5 s; the 31 s above were measured before [that fix](recovery.md#jitter).
The slowest revocation of `full_links` takes 19 and 24 s (two seeds). With `-size 0.34`, revocations alone fill the nodes' links of 5 Mbit/s, take 50 to 75 s,
and **[violate P3](controllers.md#p3-on-very-slow-links) in four of eight seeds**.

`TestHeldAudit`: with a `segment_age` of 10 s it ran only on 0.3.0: 4,512 calls failed, and **one revocation took 66 s**, including 9 s in which no node had power. On an earlier build, a restore under load and upgrades from 0.1.0 and 0.2.0 had no violation or failed call.

## Components

Ranges cover three runs on one machine, and the sections below have each set-up. Run `go run` from `benchmarks/`.

| Measurement | Result | Goal | Command |
|---|---|---|---|
| A gateway's CPU for a delivery | **18.7-21.9 µs** | 15 | `go test ./internal/service/gateway -run none -bench Delivery/websocket -benchtime 1x -cpu 4` |
| Its CPU for a connect, in 150; 3,000 groups | **0.98-1.05; 1.43-2.12 ms** | 0.9 | The same |
| Its memory for a device; a followed user | 19; 11.2 KB | 32 | The same |
| Three data nodes at a third of the peak's messages | 3.3-3.5 cores | | `go run ./delivery -cores 3 -shards 6 delivery/data-nodes.toml` |
| Their commits with a Remove and an Add | 6,600-11,200 a second | | `go run ./commits` |
| [24 nodes against 3](scale-out.md#one-machine), sharing the machine | **35-39% of linear** | 85% | `go run ./throughput` with the journal's flags |
| Creating; processing a commit, against the faster of mls-rs and OpenMLS (0.2.0) | 7.2; 4.0 times as fast, or 3.7; 2.7 without AVX-512 | 2 | `interop/run -run none -bench . -benchtime 20x -cpu 1` |

## The cost of a Replacement

| For each group of 111 members | The sibling commits | Another member [commits the Replacement](replacement.md) |
|---|---|---|
| The sibling sends; receives | 3,300; 170 B | 350; 2,660 B |
| Its first `Send` after done, with a round trip of 50 ms | 58-74 ms | 129-144 ms |
| Each other member's bytes; CPU | 1,270 B; 0.36-0.47 ms | 1,850-1,970 B; 0.44-0.49 ms |
| The service's CPU | 2.5-2.9 ms | 4.1-5.9 ms |
| The next commit | 2,720 B | 3,020-3,210 B |

That table covers three runs on the shared machine (`go test ./internal/e2e -run none -bench 'RefreshCost|SiblingCost'`).

## Overload and slow nodes

These figures are of release 0.2.0:

| Fault | Goal | Result |
|---|---|---|
| [Three times the links' capacity](triple-load.md): part served; a revocation against its idle time | 90%; 2x | **88%; 2.3-3x** |
| Three times the cores' capacity: the same | 90%; 2x | 93%; **3.4x** |
| Work leaves [a node with a tenth](slow-nodes.md) of its CPU; link; disk speed | 10 s | 7.7; 5.8; 3.8 s |

## Against NATS JetStream

[The delivery benchmark](../benchmarks/delivery/main.go) gives both systems three synced replicas of 2 cores, TLS and about 9,600 WebSocket receivers. NATS uses one stream and its cheapest
fan-out, which has no authorization or resumption. Ranges cover three runs side by side on an idle machine without AVX-512 IFMA.
The goal is 2.5 times the deliveries for each core at no worse p99, and 1.2 times at the lowest rate.

| Messages/s | Deliveries per core, relative to NATS | Delivery p99 | NATS's |
|---|---|---|---|
| 170 | **0.74-0.94** | 26-38 ms | 37-61 ms |
| 1,200 | **1.91-1.99** | **176-180 ms** | 55-121 ms |
| 3,600 | **1.86-2.00** | 180 ms | 209-303 ms |

Those runs had a `max_push_delay` of 150 ms. The further cases:

| Messages/s | Korvel's flags | Deliveries per core, relative to NATS | Delivery p99 | NATS's |
|---|---|---|---|---|
| 170 | | **0.74-0.94** | 26-38 ms | 37-61 ms |
| 1,200 | | **1.91-1.99** | **176-180 ms** | 55-121 ms |
| 1,200 | `-push-delay 20ms -shards 1` | **1.84-1.92** | 56-58 ms | 55-121 ms |
| 3,600 | | **1.86**-2.00 | 180 ms | 209-303 ms |
| 3,600 | `-push-delay 20ms -shards 1` | **1.91**-2.04 | 55-65 ms | 209-303 ms |

The lead comes from [batching](delivery-comparison.md#result), so NATS has the lower median: 4 to 27 ms, against up to 156 by default.
Putting 70% of the devices in the background saves 3 to 8% of the cores at 170 messages/s.

## One gateway

```sh
go test ./internal/gateway -run '^$' -bench Delivery/websocket -benchtime 1x -cpu 4
```

The gateway serves 10,000 devices over TLS and loopback. Each is in 150 groups and receives 2.8 records of 400 B a second.
A model replaces Raft and storage. Ranges cover three runs on an idle machine without AVX-512 IFMA.

| Measurement | Goal | Result |
|---|---|---|
| CPU per delivery | 15 µs | **18.7-21.9 µs** |
| Delivery p99 | 200 ms | 159-160 ms |
| Live heap and stacks per device | 32 KB | 19 KB, plus 11.2 KB for each followed user |
| CPU per connect at a [home gateway](../docs/delivery.md#home-gateways), half of it [TLS](gateway-cpu.md) | 0.9 ms | **0.98-1.05 ms** |
| The same with `-devices 2000 -groups 3000 -gateways 3` | 0.9 ms | **1.43-2.12 ms** |

## Data nodes

Release 0.3.0, three runs on an idle machine of 32 cores without AVX-512 IFMA, from `benchmarks/`. CPU is summed over three nodes.

| Measurement | Result | `go run` |
|---|---|---|
| A third of the peak's messages, 27 gateways, no commits | 3.3-3.5 cores; 3.9-4.3 with 18 shards | `./delivery -cores 3 -shards 6 delivery/data-nodes.toml` |
| [A line through four rates](server-cpu.md#release-030-fewer-shards) | 0.7 cores a node, and 95 µs a message | The same with `-rate` |
| 3,000 commits with a Remove and an Add, cold caches | 6,600-11,200 a second, 1.4-2.4 ms each | `./commits` |
| [24 one-core nodes against 3](scale-out.md#one-machine), sharing this machine | **35-39% of linear** (goal 85%) | `./throughput -nodes 24 -cores 1` and the journal's flags |

Scaling on separate machines was last measured in release 0.1.0, at **63%**.

## Rebuilding a node

```sh
cd benchmarks
go run ./throughput -rates 4000 -bytes 2000 -cores 2 -groups 20000 -warmup 1s -segment-age 10s -rebuild-after 35s -duration 200s
```

A node with an empty disk votes once it has the state, and is healthy once it has the [segments](segments.md).
Each figure is one run of release 0.3.0 on the shared machine, with AVX-512.

| History (`-duration`) | Votes after | Healthy after |
|---|---|---|
| 0.2 GB (20 s) | 0.8 s | 2.8 s |
| 0.6 GB (70 s) | 4.0 s on an overloaded machine; 1.0 s | 17.9; 8.1 s |
| 1.7 GB (200 s) | 0.9 s | 19.8 s |

With `-duration 70s -retention 150s`, all 0.6 GB of segments were deleted within 32 s of their expiry, in two runs. The state
kept up to 0.2 GB of deleted rows for at least five more minutes. Moving a message to a segment cost about 7 µs on each replica in release 0.2.0;
by default, runs shorter than 10 minutes omit that.

## MLS commits against other implementations

```sh
interop/run -run '^$' -bench . -benchtime 20x -cpu 1
```

This section and the next are measured on release 0.2.0. The implementations alternate on one core of the shared machine, with trees of the same shape. Epoch authenticators are
compared after each commit. "Create" runs from the state to the encoded commit and the new state, and "process" from the
encoded commit to the new state. Neither includes a GroupInfo or a disk. Both peers are release builds: mls-rs 0.57.0
with AWS-LC, and OpenMLS 0.9.2 with RustCrypto and writes to its in-memory store. Times are the range of three means, in µs.

| Groups | Operation | Korvel | mls-rs | OpenMLS | Goal | Lowest ratio to the faster peer |
|---|---|---|---|---|---|---|
| 20 size-weighted quantiles of `headline.toml`, 5% tree fill | create | 447-504 | 3,372-3,655 | 5,159-5,541 | 2x | 7.2x |
| | process | 208-236 | 872-943 | 2,689-2,895 | 2x | 4.0x |
| The same with AVX2 (`GODEBUG=cpu.avx512ifma=off`, six runs) | create | 813-942 | 3,192-3,548 | 4,927-5,429 | 2x | 3.7x |
| | process | 298-341 | 840-931 | 2,608-2,858 | 2x | 2.7x |
| 3 members | create | 157-194 | 414-498 | 544-1,013 | | 2.4x |
| | process | 135-146 | 244-273 | 425-482 | | 1.8x |
| 5,000 members, full tree | create | 429-502 | 44,149-60,982 | 46,414-61,622 | 10x | 103x |
| | process | 269-326 | 11,741-16,298 | 43,297-58,968 | 10x | 44x |

A blank tree costs far more. With 5,000 members, its commit of 411 KB takes 75 ms to create, and the service 2.6 ms
to validate instead of 0.15 (`go test -run '^$' -bench . -cpu 1 ./mls`, one run).

## Cryptography

```sh
go test -bench . -cpu 1 ./mls/ciphersuite
```

`GODEBUG=cpu.avx512f=off` selects AVX2, and `GODEBUG=cpu.avx2=off` the libraries, which ARM uses. A refresh is mostly
encryption to many recipients. Times are for cipher suite 1, in µs, over three alternating runs on the shared machine.

| Operation | AVX-512 IFMA | AVX2 | CIRCL and standard library |
|---|---|---|---|
| HPKE encryption to 1 recipient | 30-37 | 53-62 | 74-87 |
| HPKE encryption to 64 recipients | 680-803 | 1,640-2,126 | 4,758-5,142 |
| HPKE decryption | 22-25 | as the libraries | 41-45 |
| Derive 8 key pairs | 24-31 | 50-88 | 223-241 |
| Sign | 13-17 | 14-15 | 33-41 |
| Verify | 26-32 | 48-62 | 68-93 |
