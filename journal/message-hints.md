# Applying a message without reading the store

## Problem

At 30% of `peak.toml` on virtual machines, three data nodes used 11.7 cores in the first seconds. Applying messages
was 12.4% of their profile and screening them 4.3%, nearly all of it in Pebble reads. Earlier benchmarks had hidden
this, because their groups were all cached and had one sender each.

A message to a group that no replica had cached cost ten reads: the leader's screening, and then the group's row, its last
record and the sender's row on each replica. Nine were in the serial apply loops. A new sender in a cached group cost three.
With tens of millions of groups, such messages are the usual case.

## Options

| Option | Reads, uncached group | In apply | |
|---|---|---|---|
| A larger cache | 10 | 9 | Memory in proportion to the groups. Not built |
| Hashes of the members in a small group's row | 7 | 6 | A migration, and authorization by a short public hash. Not built |
| The head in the group's row | 7 | 6 | A second write for every message. Not built |
| The leader assigns sequences and followers only write | 3 | 0 | The leader would have to evaluate commands against unapplied ones. Not built |
| The command carries what the leader read | 3; 1 for a new sender | 0 | Kept |

A hint is a few bytes for a cached group, and also has the group's row otherwise. It may be outdated when it is applied, so each replica
decides for itself whether to use it. Apply caches every group that it changes, and the cache knows the log index since which it has evicted no such group.
An uncached group is therefore unchanged since any later index. Otherwise the replica reads the store, with the same result.

A removal can append no record. A hint's membership therefore holds only if the last removal is strictly before the hint's head.
`TestOutdatedHintsNeverAffectAResult` fails if that comparison admits equality, or if an eviction is ignored.

## Result

`benchmarks/delivery` with 6,000 users, a tenth of the devices online and 5,000 messages/s for 14 s from cold caches.
Three nodes and the generator shared 6 cores of a loaded machine. The runs alternated, with one seed for each pair:

| | Before | After |
|---|---|---|
| Server cores, gateways included | 2.29; 2.69; 2.73 | 2.28; 2.45; 1.76 |
| Acknowledgement p50, ms | 13.8; 10.8; 12.0 | 10.8; 7.9; 135 |
| p99, ms | 88; 78; 74 | 109; 66; 3,736 |
| Resident memory of the three nodes, GB | 2.94; 2.98; 2.97 | 2.20; 2.22; 2.31 |

The last run coincided with a load average of 200, so its cores show starvation and no gain. It also led us to a flaw: a screening
held one of the node's few workers while it waited for its shard's apply loop. It now takes the worker afterwards, and the read of a
sender's row needs none. The table predates that change.

We attribute the memory to blocks that followers no longer load. Hints for commits were not built: the reads that they would spare
were about 2% of a profile with revocations.
