# Why full links collapsed the cluster

## Problem
At 169307f a cluster whose links were nearly full stayed overloaded after a 20 s fault, with its processes on a third of
their cores. The cause had only been inferred from the totals of refused requests.

## Reproduction
One run of `zone-loss.toml` (seed 21) at 169307f on separate machines: 6 nodes of 4 cores and 11 workers of 8. Each node was
capped at 450 Mbit/s from second 45, and a zone was cut off from 95 to 115. Every 2 s we sampled each node's metrics and the
kernel's state of its sockets. Rates are sums over nodes, and socket figures are means for one node.

| Seconds | 14-32 | 60-80 | 94-114 | 130-170 | 170-236 |
|---|---|---|---|---|---|
| Pushes replaced by notifications, per second | 0 | 239 | 502 | 2,196 | 2,967 |
| Fetches executed per second | 149 | 1,594 | 4,294 | 10,689 | 14,754 |
| Sends executed per second (6,300 offered) | 6,319 | 6,569 | 6,276 | 11,179 | 14,591 |
| Admitted requests that timed out, per second | 0 | 9 | 158 | 5,652 | 10,344 |
| Between nodes, MB/s | 60 | 69 | 65 | 119 | 122 |
| Deliveries per second | 157,000 | 178,000 | 146,000 | 119,000 | 119,000 |
| Mean time of a send in the gateway, ms | 14 | 323 | 341 | 2,513 | 2,663 |
| TCP round trip between nodes, ms | 6 | 27 | 50 | 76 | 91 |
| Kernel send buffers of peer sockets, MB | 0.05 | 1.3 | 1.7 | 8.2 | 10.2 |
| Cores of the node processes, of 24 | 6.9 | 7.0 | 5.7 | 7.2 | 8.2 |

The run had 42,043 failed calls, a lockout of 15.5 s and a revocation of 48.8 s, and did not recover. It did not break P3;
an earlier run of the same workload had, five times.

## Cause
Two feedback loops add bytes to a link that is already full.

1. A connection that cannot take a push gets a notification, and each of its devices fetches the record from the leader. The
   record then crosses the links between nodes once for each device instead of once for each gateway.
2. Those replies share sockets with forwarded requests. Requests time out after the leader has done their work and are sent again.

The bytes between nodes doubled while deliveries fell by a third. Raft and the disks were never congested.

Two guesses were wrong. The fault does not start the collapse: the first loop was running 30 s before the partition, from
the first large revocation under the cap. And the delay is not in the network, whose queue added under 0.1 s, but in the
send buffers and queues of the nodes. The capped nodes handed up to 700 Mbit/s to a link of 450, so we infer that a third was dropped.

## The same fault on one machine
| Option | Result |
|---|---|
| Traffic control in network namespaces | Needs root and Linux, so it cannot be part of `go test`. Not built |
| Proxies in the worker, as partitions had | The worker has a low CPU priority and a large heap, so it would delay heartbeats. Not kept |
| Proxies in a process of their own, with one FIFO queue for each node and direction | Chosen. It drops nothing, so runs on separate machines are still needed |

`zone-loss-small.toml` on the delivery path of 169307f (one run, 30 Mbit/s for each node) fell from 600 messages a second to none by second 75.
It had 6,732 failed calls, lockouts of up to 75.8 s and revocations of up to 87.9 s.

The report of the large run said that latency was normal 0 s after the fault, because it took the collapsed seconds after the fault as its baseline.
The baseline is now the time before the first fault.

## The new delivery path on separate machines
Single runs of `zone-loss.toml` on the same sizes of machine, each with another seed and other hosts.

| Commit | Cap, Mbit/s | Failed calls | Slowest revocation | Normal after the zone's return | What the samples showed |
|---|---|---|---|---|---|
| 67697b4 | 450 | 28,380 | 4.0 s | Never | Node after node judged itself slow and moved its clients. Each move cost 150 membership queries, 45,000 a second in all |
| a5d1b3b | 450 | 74,073 | 4.3 s | Never | Both were fixed, but with delegation the bytes to devices rose from 166 to 222 MB/s, which left no spare bandwidth. Its 56 violations of P7 came from the derived population, which gave an offline owner too few groups |
| e4bad01 | 479 | 40,594 | 4.2 s | Never | The samples were lost |
| bbb71d0 | 450 | 0 | 2.6 s | 18 s | Fast siblings no longer delegated, and held commits waited for an idle link. Two nodes stayed full, and some deliveries took 150 s |
| 7b3a1fb | 450 | 370 | 4.7 s | 36 s | Not analysed. This commit also moves clients off a lagging node, which therefore shows no gain here |

Isolating the classes protected revocations from the first run on. Ordinary traffic recovered only once fewer bytes were offered.

## One connection for each device
Single runs of `peak.toml` cut to 60,000 users, 12,000 messages a second and 130 s, on 3 data nodes.

| Commit | Gateways | Failed calls | What happened |
|---|---|---|---|
| 1e25127 | 6 | 777,484 | Collapsed before any fault. Traces showed sends waiting seconds for shard windows, which had shrunk on delay that they did not cause. Not checked |
| e4bad01 | 9 | 178,289 | Normal until the first revocation, and then overloaded to the end at 809 MB/s. Sessions made 12 million authentication attempts on dead connections |
| cc9c25e | 12 | 857 | Kept up until the zone was cut off. Deliveries then fell to a sixth, with gateways at their connection limit and 46,000 to 120,000 membership queries a second |

In the last run the bytes to devices rose from 391 to 1,100 MB/s with the revocations, and were still 760 MB/s in the following pause. Held commits, or trees
that collected Updates had blanked, could explain that. We have not established which.
