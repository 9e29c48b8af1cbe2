# What a Replacement costs the service

## Problem

A revocation of 3,000 groups makes the service seal, invite, validate, log and push 3,000 times within a second.
`benchmarks/commits` measures a burst of prepared commits alone. On three saturated nodes with AVX-512, a cached group's plain commit costs
0.66 to 0.74 ms (`-replace=false -cold=false -cores 2`, one run). A whole revocation cost 2.2 to 2.8 ms for each group.

## Profile

`perf` recorded three nodes that were also the gateways, during two revocations of 3,000 groups among 1,500 users, with no other traffic.
They shared 8 cores (AVX-512) with the simulator. Without the idle load, a group cost 2.5 ms, including 0.37 commits that lost their epoch.

| Part | Share | Largest items |
|---|---|---|
| Gateway | 21% | Writing pushes 9.5, routing and abridging 5.8, reading requests 4.1 |
| Apply, on three replicas | 16% | Commit 4.6, memtable 2.6, the account's reports 2.8, seal 2.5 |
| Peer connections | 11% | System calls |
| Validation | 10% | Three signatures 4.2 |
| Scheduler and monitor thread | 9% | |
| The commit's request on the leader | 9% | Reading rows 4.8 |
| Invitation | 7% | Loading the tree 1.3, finding neighbors 1.4, waiting 1.3, the call to a gateway 1.2 |
| Raft and log | 7% | |
| Collector and stack growth | 4% | |

Page faults are 7.5% of these parts, and point reads 9.5%. The signatures, 0.1 ms, are the only part that no design avoids.
A lightly loaded node is not paced, so connections, scheduler and log pay for small rounds here. At the peak those rounds run anyway, and gateways are other machines.
About 1.5 ms then remains for the data nodes: 4.5 core-seconds, or 0.1 s of five spare cores on each of nine (calculated).

## Changes

Four changes concern every commit. Each was measured against its parent with `benchmarks/commits -cores 4 -korvel BINARY`, on the two halves of an idle
machine without AVX-512 IFMA, swapped between runs. Those commits remove and add a member of a cold group, which unlike a Replacement also needs a join attempt in an account.
Each figure is the mean CPU time of a commit over three bursts, in ms:

| Change | Before | After |
|---|---|---|
| Commits and seals carry [hints](message-hints.md) (1ec2797) | 1.42; 1.48; 1.53 | 1.35; 1.43; 1.42 |
| Commits and events are decoded without copying their bodies (098ac1a) | 1.39; 1.46; 1.54 | 1.51; 1.39; 1.41 |
| The row cache has one cache line for each key (516e59a) | 1.55; 1.42; 1.51 | 1.56; 1.32; 1.44 |
| A request's stack grows once (79322bd) | 1.72; 1.34; 1.37 | 1.63; 1.33; 1.35 |

The hints gained 3 to 7% and the stack 1 to 5% in each pair, but no gain exceeds the range between runs, and the first and last rows cost about the same.
Other commits lie between the rows. The final code, with 8 cores for each node, took 1.98, 1.61 and 1.56 ms. It was not compared at 4 cores.

Two more changes followed the profile above:

| Change | Share of the profile, before and after | Kept |
|---|---|---|
| Decode only the credentials of the neighbors' leaves | 1.0%; 0.7% | Yes |
| Infer from the replaced user's cached row that the committer is not stale | Reading rows 3.0%; 3.3% | No |

These two shares are of whole runs, one each. The second change was a wrong guess. The read that it saved took 1.7%, and we blamed the search of every level for an absent
key. The time moved to the next read of the same group, so we infer that it is CPU cache misses in the memtable, which the first read of a group pays.

Not built: a hint with the committer's row, which followers read (2%). A seal changes that row without a record, so a replica could not prove the hint current.

## The links

Each gateway with a connected member reads the whole commit, although it holds most of them back for seconds. On separate machines with 9 gateways, a data node sent about
60 MB more during each revocation, or 60 KB for each group from all three. With 27 gateways that should be about 430 MB, or 0.5 s of the spare capacity of nine nodes whose links carry 150 MB/s
(calculated). Done does not wait for those streams, but messages do. Sending only the header of a deferrable commit would remove the burst, at the price of a later
store read for each gateway and a round trip for the siblings. It was not built.
