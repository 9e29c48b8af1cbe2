# Secondary figures of 0.3.0

The set-ups and further cases behind the summaries in [Performance](../docs/performance.md), which describes the hardware. A result in bold misses its goal.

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
