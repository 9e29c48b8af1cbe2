# Throughput on 3 to 24 machines

## Method

Commit 5ab6d17. Virtual machines of 4 cores, whose network tunnels use the same cores and whose
speeds differ by up to 2x. Four group shards per node. One `benchmarks/throughput` generator per
three nodes, each a closed loop of 8,192 messages of 400 B over 10,000 Zipf groups, in phases of 6 s.

| Nodes | Messages/s in each phase | Share of linear (medians) | p99 |
|---|---|---|---|
| 3 | 88,507; 71,963; 93,456 | | 0.3-0.8 s |
| 6 | 124,930; 142,179; 145,373 | 80% | 1.2-1.5 s |
| 12 | 211,447; 194,036; 175,206 | 55% | 1.5-3.2 s |
| 24 | 301,228 | 43% | 1.2-5.7 s |

At 24 nodes the first phase drained too slowly for the second to start on time, so that row has one
phase and its messages were not read back. The other rows were verified.

## Findings

- The first attempt measured nothing: the generator treated `OVERLOADED` as fatal.
- The median stays at 55-97 ms while the p99 grows. Our reading, not confirmed by a profile, is that
  the closed loop's window collects on the shards of the slowest machine and the others then idle.
  Placement balances counts of replicas and leaders, not load, so nothing moves work away.
- The 80% goal is met at 6 nodes only. Balancing by measured load has not been tried.
