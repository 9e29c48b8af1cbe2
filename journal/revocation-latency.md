# Other users' latency during a revocation

## Problem

While 3,000 groups were refreshed, the acknowledgement p99 in other groups was 123 to 541 ms, with a goal of 40. A send in a sealed group took
139 ms at the median and 426 ms at p99, with a goal of 150 ([recall.md](recall.md)).

The runs here are `headline.toml` with only users in 3,000 groups, 5 s apart, on 3 nodes and 9 workers of 8 cores. None violated a promise.
Other groups' latency is the probe's, over the 200 sends in the second after a report. The traffic's own p99 includes the sends in sealed groups.

## Floors

| Figure | Steps | Floor |
|---|---|---|
| Acknowledgement | The same machines between revocations | 12 to 16 ms at the median, 18 to 37 ms at p99 |
| Send in a sealed group | Refusal and notice to the account, 8 ms. To the sibling and back, 50. Its commit's log write, 12. The second send, 16 | 86 ms (calculated) |

## Causes

**Preemption**, which was later deleted. The sends that had stalled for 235 to 423 ms all waited for their gateway's window, which the revocation had shrunk. dba669e
spares a short backlog. On other machines the p99 was then 152, 56, 54 and 43 ms, and with blank trees 88, 106, 52 and 46 ms.

**Garbage collection.** The remaining slow sends waited for the log of one leader at a time, for about 0.1 s. Go's execution traces placed a
collection there. A node had 330 MB of live heap and allocated 390 MB a second during a revocation, so each collected once or twice in each of 12 traces.
Marking took 20 ms before the first commit arrived, and 38 to 97 ms afterwards. It adds two busy cores to about six, the network tunnels' included. Raft's event loop, the log writer and
the peer connections then each stayed runnable for 10 to 30 ms. A sealed group's sender passes through them three times.

**Fresh virtual machines.** In the first run on them the p99 was 205, 184, 65 and 61 ms. Nodes stalled for up to 0.3 s, with idle processors and
retransmitted packets, five times before the first report too. Such a run says little about the product.

## Options

A temporary build changed its behaviour at each revocation, in rotation. Two runs had 9 and 13 revocations.

| At the seal | Probe's p99 in each revocation, ms | p99 of all unrefused sends | Sealed sends: count, p50, p99 | Slowest seal | Median done |
|---|---|---|---|---|---|
| Nothing | 35, 55, 44, 106, 51 | 152 | 393, 139, 277 | 131 | 1,297 |
| Collect at once | 55, 50, 39, 72, 51 | 51 | 420, 128, 200 | 211 | 1,235 |
| Postpone the next collection (chosen) | 53\*, 29, 34, 37\*, 29, 30, 40 | 42 | 549, 127, 240 | 123 | 1,128 |
| Postpone it, and validate on 2 workers instead of 4 | 31, 29, 31, 28, 35 | 32 | 413, 124, 190 | 123 | 1,209 |

\* The first revocation after the nodes started.

- Collecting at once needs no memory, but delays the seal, and the next collection often still fell into the revocation.
- Postponing costs up to 512 MiB on each node. A node's resident memory was 2.0 GB instead of 1.7 after four revocations, on different machines. A recall allocates far more than that, so it still collects.
- Fewer workers gain nothing clear once the first revocations are excluded, and a recall needs the workers.

The two machines of the siblings were saturated, by 9 or 13 users' processes, and they bounded the time until done. The rotation also gave all postponing revocations to one of them.

One run with blank trees does not separate the options. The hosts took up to 2 cores from two nodes and from that sibling machine, and the p99 fell from one
revocation to the next whatever the option: 1,475, 1,180, 250, 176, 65, 102, 63, 60 and 48 ms, with 34 to 47 ms in between. Sealed sends took 217 ms at the median and 1.7 s at p99.

## Allocating less

Our first plan was to fit a revocation between two collections. The profile is too flat for that: a node allocates about 300 MB for one, and
the largest part, a seventh, is the copies of stored rows, which include each group's tree. Four copies were removed. The figures are MB on three nodes in four revocations with a tenth of the traffic, of 4,300, in one run each.

| Change | Before | After |
|---|---|---|
| A gateway decodes a stream's events in one step | 119 | 17 |
| A commit's row is encoded in the reused buffer | 108 | 8 |
| The row cache's arena doubles, which matters only until it is full | 296 | 193 |
| A peer connection's ciphertext buffer starts at its final size | 84 | About 50 |

Their gain in CPU time is below the noise of the shared machine. Only the last was in the runs above.

## What remains

- **A sealed send misses its goal.** The sibling starts its commit about 55 ms after the first send, against a floor of 35, and the commit takes 90 ms against 62. We infer that
  the notice and the urgent commit wait for the sibling's busy cores and its uplink. Reserving either would slow the revocation itself.
- **A backlog outlasts its cause.** In the first two blank revocations, the peer sockets held 2 MB unsent and log writes took up to 0.6 s. Sends then waited up to 1.6 s for their
  windows, long after the log had recovered. A backlog of over 1 s is preempted even if the revocation caused it. We did not establish whether that or the windows' slow growth dominated.
