# The fault test with seals and evictions

## Problem
Seals, evictions, ledgers and the new delivery path had been tested one at a time. `audit.toml` was extended to cover them together, without
changes to the product by its author. **The test fails, and its causes are not all fixed.**

## Schedule
Data nodes 1 to 6 form the zones {1, 4}, {2, 5} and {3, 6}, and node 7 is a gateway. Each has 4 cores. Seven workers have 8 cores each: four for siblings and
one for the probe. A restart after a power loss has no runtime directory.

| Seconds | Fault |
|---|---|
| 10-15 | 7 is cut off from 1-4; 1 is paused |
| 20-25 | What 3-6 send to 7 is lost; 4 is killed |
| 29-34 | 7 is paused; 5 loses power |
| 37-54 | The disk of 3 is limited to 50 operations/s |
| 43-48 | 1 and 4 lose power |
| 56-58 | 2 loses power, and returns with its data directory of second 5 and its current ledger |
| 62-104 | Every node is capped at 75 Mbit/s, and from second 68 at 210 |
| 72-92 | 3 and 6 are cut off from nodes and devices |
| 108-115 | 5 is killed; 6 is killed at 110 and restarts at 111 |
| 119-122 | 6 loses power and returns with no data or ledger |
| 128-134 | 1, 4 and 7 are cut off from the other nodes |
| 136-142 | 2 is paused |
| 147-156 | All nodes lose power |

A pass needs no violation, failed step or failed call, every group verified, every lockout and seal within 20 s, and a healthy cluster
at the end with no shard fenced. It includes no restore and no upgrade.

## Results
One run each. Both ended healthy, with every group verified.

| Commit | Violations of P7 | Failed calls | Slowest lockout | Slowest revocation |
|---|---|---|---|---|
| cc9c25e | 25 | 1,121 | 15.5 s | 39.9 s |
| 7b3a1fb | 12 | 653 | 31.2 s | 41.9 s |

## The gaps
In each run, all gaps cover four messages that stolen devices sent through the raw API.

1. **A message before its epoch's deposit** (18 and 5 gaps). The service accepts it from a client that cannot deposit. The next sender has
   already consumed its key, we infer, so the deposit lacks it and evicted users report a gap.
2. **Two stolen devices of one user** (7 gaps in each run). They sent within 10 ms under different generation IDs, and nobody read the second message. We infer
   that they used one generation, since a stolen device that has no leaf index for the derivation epoch sends a random ID, which the service cannot verify.
   The same race with an honest sibling's message would lose that message.

Tests confirmed both causes. `eviction-escrow.md` and `duplicate-messages.md` have the fixes. The checker had excused the first kind where
only stolen devices sent in the epoch, and no longer does.

## The failed calls
In the first run 897 were leaf updates in hot groups, each of which needed an epoch of its own (`reservations.md`). After that fix 29 were. Sends in
hot groups failed more often instead, 487 times against 179. That and the slower lockout are not traced. The runs had different hosts.
