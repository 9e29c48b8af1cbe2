# Reads on the join path

**Problem.** In a node's profile of the headline workload's set-up (900,000 joins), the account state machine took 23% of
the CPU, mostly in Pebble point reads. A join is three commands: claim, prepare and report.

Share of one node's CPU in the account's `Apply`, while groups of 50 are created from 2,000 users on three nodes. Each figure
is an 8 s profile. The first two rows were run alternately, the third afterwards.

| Design | Reads per join, by count | Share of CPU |
|---|---|---|
| Checking and recording each read their rows | 14 | 39%, 40%, 37% |
| A 4 MB write-through cache per shard (commit d48fdf0) | 5 or more | 35%, 34%, 36% |
| The check hands its rows to the recording step | 11 | 36%, 35%, 34% |

The guess was that the cache would halve the cost. It did not: the repeated reads were of recent rows and cheap, the first
read of a KeyPackage from an SSTable remains, and the cache's maps and copies took about 6% of the CPU themselves. The last design
gains as much with no memory and no invalidation, so it stays.

CPU time per join could not separate the designs on the shared machine (631-710 µs without the cache, 661-692 µs with it, summed over
three nodes), which is why the table uses shares.

Not tried: storing a KeyPackage under its pool index, which would save one read per claim.

## Second round: bytes and CPU of a membership

The goal was a third of the CPU, network and disk of building a population. It was missed.

**Roofline.** A replica must store the leaf (about 430 B), the rest of the Add (100 B), the Welcome's entry (120 B)
and three index rows (200 B): 850 B, against 2.2 KB measured. The tree was stored about twice, because a growing
tree kept triggering snapshots, and the leaf once more in the commit.

| Change | Result |
|---|---|
| The commit's record refers to the leaves in the tree row; a growing tree writes no snapshot; a member row holds a Welcome index instead of a KeyPackageRef | 286 to 204 MB of rows for 120,000 memberships, 22 MB of them accounts' own: 2.2 to 1.5 KB each. Between nodes 7.3 to 6.0 KB |
| The group's leader skips the two signatures of a KeyPackage, which its account verified on upload | They were 4.4% of a node's CPU |
| `GetJoin` no longer seeks the log's head, and a Welcome is stored in parts of 32 recipients | 8.2% of the CPU on separate machines before, 3.1% locally after |
| One outbox row for each command, delivered from memory and deleted once a second | 27% fewer replicated commands |
| Accounts: a cache of account and intent rows only, no goroutine for each request, pushes built from the command's result | See below |

The first four were timed together, as commit f8a80a3, and the last as d178dd4. Core-milliseconds for each membership,
summed over three nodes on four shared cores, in alternating runs:

| Load | Before | After |
|---|---|---|
| f8a80a3, `benchmarks/state -memberships 300000` | 0.50, 0.46, 0.50 | 0.36, 0.37, 0.41 |
| f8a80a3, simulator with 800 users of `peak.toml` | 1.57 | 1.38 |
| d178dd4, `benchmarks/state` | 0.35, 0.38, 0.37 | 0.35, 0.40, 0.33 |
| d178dd4, simulator | 1.15, 1.13, 1.14 | 1.08, 1.08, 1.09 |

The guess was that signatures and tree downloads dominate. The profile is flat instead. With the simulator, Apply takes
25% (a third of it memtable insertions, and 4.6% the account's lookup of a membership that does not exist yet), the group
leader's requests 13%, and Raft, the log, peer and client connections and the scheduler most of the rest. In a store of 2.2 million
memberships, compaction takes 17% and that lookup 10%. It cannot be skipped, because reports overtake each other. Most
network bytes are not the join's: each Add is pushed to every connection that has an earlier member.
