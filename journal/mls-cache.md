# Sharing public MLS results in one process

## Problem

The simulator runs thousands of members of one group in a process. Each would verify the same
signatures and hold its own tree, at 429 bytes or more for each pair of members.

## Decision

Commit processing is split into a public outcome (validation, the new tree, the recipients of each path
node) and private work (membership tag, one decryption, key schedule). An optional `mls.Cache` shares
outcomes, validated trees and valid signatures. Concurrent callers wait for one computation. Failures are
not shared, because they can depend on the caller's proposals or storage. A member of a group of 1,000
then holds 1,759 bytes of its own, two past epochs included.

Time for each further member, on one core of a shared and loaded AMD EPYC machine, one run each:

| Operation | No cache | Cache |
|---|---|---|
| Commit, 100 members, full tree | 132 µs | 48 µs |
| Commit, 5,000 members, full tree | 161 µs | 56 µs |
| Commit, 5,000 members, blank interior (411 KB) | 2,552 µs | 950 µs, before the changes below |
| Application message of 400 bytes | 34 µs | 11 µs |

## What the first version got wrong

- **Each receiver allocated a copy of the commit and hashed it twice**, which had seemed too rare to matter. In the
  simulator's set-up, that buffer was 35% of all allocation. Buffers are now pooled, and a member's cache
  key is the membership tag that it has verified anyway. Three alternating runs for the 411 KB commit gave
  920, 1,044 and 1,024 µs before, and 442, 446 and 466 µs after. The pool accounts for the drop in
  allocation, from 427 KB to 8 KB; the two changes were not timed apart. What remains is mostly the HMAC
  of the commit, which uses a secret and so cannot be shared.
- **It stored trees only when they were parsed.** A joiner validated again the tree that the adding
  commit had just validated. Such a commit now stores its tree.
- **It could hold a tree that loads from a device's store**, and so outlive the snapshot behind it. This
  was found by reading the code. Such trees now bypass the cache.

## Memory of a simulator worker

With the headline population cut to 700 users (105,499 memberships, no hot groups), a heap profile after
set-up showed about a quarter of the live heap in cached commits: their messages and superseded trees.
The cache now keeps a sixteenth as many commits as other entries. Three alternating runs gave a live
heap of 551, 534 and 542 MB before, and 470, 479 and 417 MB after. Peak resident memory, 1.3-1.5 GB, did
not change measurably.

The "after" build also grew each device task's stack to 32 KB at its start, because stack growth was
13-15% of the worker's CPU profile. That share fell to 4%, but set-up CPU time fell only from 102-112 s
to 98-104 s. Set-up wall time was worse in each pair (52-74 s against 33-55 s), at a load average of
60-100 that makes it unreliable. Each waiting task would also hold 32 KB. That change was not kept.
