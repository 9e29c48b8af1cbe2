# Memory and CPU of a member's state

## Problem

`peak.toml` has 48 million pairs of an online device and a group. In a simulator worker with the
headline population cut to 500 users (113,000 such pairs, 1,000 messages and 50 commits a second),
packages `mls` and `virtualclient` held three quarters of the heap, and their share grew with each
message. Secret trees were the largest part, 30%: an expanded node took 48 bytes plus 32 for its secret,
and a sender 200 more.

## Changes

Megabytes in single heap profiles of that worker, by allocation site:

| Change | Before | After |
|---|---|---|
| The secret tree stays in its stored encoding, in copy-on-write pages of about 768 bytes | 174 | 42-56 |
| An epoch keeps only its epoch secret until a key is consumed | 52 | 27-34 |
| Joiners share one `PublicGroup` through the cache | 37 | under 7 |
| Trees share the encoded leaf of a KeyPackage through the cache | 60 | 19 |
| Neither a past epoch nor the cache retains a superseded tree (only the index is counted) | 17 | 10 |

A past epoch retained its whole tree by accident: it pointed to a `GroupContext` inside the `PublicGroup`.

Together, in three alternating runs, the two packages held 318, 307 and 299 MB after set-up before, and
168, 164 and 143 MB after. After 35 s of traffic they held 810 and 827 MB before (one sample was missed), and
392, 383 and 389 MB after. Those last profiles include what was allocated during the collection.

`BenchmarkMembersOfOneProcess` has 200 members, a shared cache and three past epochs. Costs of one
member, three alternating runs on one core of a loaded AMD EPYC (Zen 4):

| Messages in each epoch | Heap before | Heap after | Decryption before | Decryption after |
|---|---|---|---|---|
| 0 | 1,662 B | 1,243 B | | |
| 1 | 6,350 B | 2,988 B | 18-22 µs | 16-19 µs |
| 20 | 49,167 B | 17,383 B | 17-18 µs | 11-12 µs |

A commit took 52-66 µs before and 42-46 µs after. The first message of an epoch now pays for the ten
derivations that the commit no longer makes.

A join computed the public init key twice and the public signing key once, although the caller had
both, and derived the two key pairs of a last-resort KeyPackage again each time. Without those,
`BenchmarkJoin` takes 59 µs instead of 107 (medians of 15 alternating runs; ranges 53-72 and 95-135).

## Why CPU time did not halve

What remains is work on secrets, which devices may not share. In a commit, one ladder is 24% of the profile, two
field inversions 20%, the path's public keys 11% and SHA-256 11%. In a decryption, HMACs are about a third,
and the two AES-GCM operations a fifth, mostly because the standard library allocates 1.3 KB for each key.

| Option | Result |
|---|---|
| One flat array for the whole secret tree | Not built: by calculation each message would copy 150 KB once 1,000 members have sent. |
| Keeping a past epoch as its epoch secret | Not built: that secret also yields the init secret, so after a commit without a path it would restore consumed keys of the next epoch. |
| Comparing path keys without an inversion | By the profile 10% of a commit, about 3% of a worker's set-up, for one more operation in each KEM. Not built. |
