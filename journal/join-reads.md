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
