# A device's stored and loaded state

## Problem

A device in 3,000 groups should be ready 300 ms after a start, stay under 150 MB while it revokes, and write O(log n) bytes per commit.

## Layout

`Open` reads two small rows per group, and took 23 to 79 ms for 3,000 groups. Secrets and trees load on first use. A tree is a
snapshot in 16 KB chunks, which load on demand, plus deltas.

| Deltas | Writes | Reads at load after k commits | Outcome |
|---|---|---|---|
| One per commit | One path | k, up to about 1,000 at 5,000 members | Not built |
| One cumulative | Up to the whole tree | 1 | Not built |
| Merged like a binary counter | O(log k) paths, amortised | O(log k) | Chosen |

A new snapshot is written when the deltas outweigh the old one.

## Memory while revoking

Peak RSS of a cold sibling in 3,000 groups, on a busy shared machine.

| Change | Harness | Before | After | Time |
|---|---|---|---|---|
| `MaxLoadedGroups` 4,096 to 256 | simulator, one run each | 267 MB | 259 MB | 2.08 to 1.98 s |
| The same, once queued CPU work ran on pooled goroutines and downloads had a window | simulator, one run each | 248 MB | 181 MB | 1.70 to 1.77 s |
| Free a state that was loaded only for its refresh | `BenchmarkManyGroups/3000/start`, three alternating runs | 158, 159, 162 MB | 118, 120, 109 MB | 1.24, 1.53, 1.13 s to 1.74, 1.35, 1.32 s |

The first guess, that loaded states were the memory, was incomplete: the limit alone gained nothing. The likely cause was 3,000
waiting goroutines whose stacks had grown in the cryptography; stacks were not measured directly.

The last change is kept, although its median is 9% slower, which is within the noise.

A running device, with every group loaded before the report, still peaked at 195 to 365 MB. Once refreshes had no goroutine before
their turn, a heap profile showed the subtrees that each commit had loaded, and the limit began to work. `internal/deviceengine/testdata/refresh.toml`,
three alternating runs on 8 shared cores:

| `MaxLoadedGroups` | Peak RSS, of which 44 MB is the simulator's executable | Report to done |
|---|---|---|
| 4,096 | 203, 210, 197 MB | 1.28, 1.38, 1.61 s |
| 512 | 131, 133, 132 MB | 1.12, 1.31, 1.70 s |

The default became 256 once busy groups were protected from eviction ([one-machine.md](one-machine.md)).

## Write delay

A device that followed 75 commits and 200 messages a second wrote 3.1 MB/s, because the hot groups' state was written every 200 ms.
With 2 s it wrote 1.8 MB/s, and its CPU time did not change (one run each). The delay is now 1 s, since it also prolongs the life of
consumed secrets on disk.

## A test that waited for a transient state

`TestDerivationEpochsAreDeletedAfterRevocations` timed out in five of six processes that shared one core, within 12 runs each. It
waited for the store to hold exactly one epoch. Its short self-update interval also starts an epoch every 800 ms, and the store is
written at most once a second. Logging the stored epochs showed that all stale ones were deleted in each of 12 runs, and that in 4
the same write already added the next epoch. The product was right. The test now waits until no stored epoch precedes the last
revocation, and passed 72 runs under the same load.
