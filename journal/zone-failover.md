# Losing a zone, and getting it back

All figures are single runs on virtual machines, each with its own seed. Other changes landed between them, so no row is the gain of one change.
Builds from 5e10784 until 0ef03df had a simulator that discarded the unsent requests of an abandoned connection.

## A storm of handshakes

At 30% of the peak, with 8,000 connections on each gateway, a zone's loss cut deliveries to a sixth. The samples showed gateways with saturated cores, almost no
deliveries and a falling number of sessions, and data nodes at their connection limit. We infer this loop:

1. A gateway accepted 1,000 connections a second on each core, and each costs over 1 ms.
2. A client left a node that was silent for 400 ms. The node still did that handshake.
3. Connected clients then found their own node silent, and dialled too.
4. After its homes a client tried every other node, which had to verify its 150 groups.

A gateway then accepted 250 on each core and skipped a connection that was already closed. That backlog is deleted ([recovery.md](recovery.md)). A client stays among its homes for two rounds. We tried no other rate.
A limit on concurrent handshakes would adapt to the processor, but covers only the key exchange, which is under half of a connect.

| | 30% of the peak, cc9c25e | 10%, 3b59cca's delivery path | 15%, 070e0d9 |
|---|---|---|---|
| Connections on each gateway | 8,000 | 5,300 | 8,000 |
| Lowest rate of deliveries over 4 s or more, against that without revocations | 13% | 105% | 92% |
| Membership queries a second | 37,000-113,000 for 40 s | 9,500 for 4 s, and 6,600 at the return | 10,500 for 8 s |
| Failed calls | 857 | 6, skipped by the generator | 0 |
| Slowest revocation of 3,000 groups | 13.9 s | 5.7 s | 2.3 s |

In the last run the 16,000 devices had moved after 7 s, and the gateways skipped 18,600 abandoned connections. The probe's p99 was under 0.6 s after 11 s, but a revocation then
made it abnormal again. It was normal 4.5 s after the return. The history had no violation. That build also had the last change of the next section.

## Full links

`zone-loss.toml` at 450 Mbit/s. That was 1.4 times the mean rate of earlier builds. The same factor now gives 390, which only the last row has.

| Added | Failed calls | Normal after the cut; the return | Slowest delivery | Slowest lockout; revocation |
|---|---|---|---|---|
| Nothing (7b3a1fb) | 370 | 56; 36 s | 149 s | 3.2; 4.7 s |
| [Abridged commits](abridged-commits.md) | 0 | 7.2; 12.2 s | 89 s | 2.6; 3.8 s |
| Even leaderships, a prompt return, abridged reads (2891482) | 0 | 4.0; 8.7 s | 13 s | 2.3; 3.4 s |
| All catch-up in the bulk lane. One node led nothing, for a slow disk. Not checked | 0 | Not computed | 68 s | 2.6; 4.3 s |
| The bulk lane for only 5 s. The outage lasted 26 s, and included a revocation | 0 | 25.7; 7.8 s | 9 s | 1.6; 2.6 s |
| A gateway's reads in the class of messages. Not kept | 0 | 6.2; 11.9 s | 16 s | 1.9; 3.3 s |
| c456687 at **390 Mbit/s**, 1.40 times its measured mean. Seed 7421, no violation | 0 | 54.9; 34.7 s | 57 s | 2.5; 3.6 s |

The goal of 5 s after the return is missed. The four remaining links have about 10 MB/s each to spare. They must send 200 MB of Raft entries before any leadership can
go back, which takes 5 s by itself, and meanwhile feed two more gateways. The clients need about 3 s to leave them.

- **Leaderships.** I expected the slowest deliveries to come from uneven clients. The sessions were within 3% of even. The balancer had moved leaders by CPU, so one node sent
  25 MB/s to its peers and two others 2. Once a link has been full, leaderships are balanced by count, and no replica moves for load. Balancing by load was later deleted.
- **The return.** A healed node refuses clients until it has reached its peers, and a refusal quadrupled the client's period. The clients took over 12 s to return, and now take 4.
- **Catch-up** for a preferred leader shares the lane of the streams, and took 30% of the full links. With all of it in the bulk lane, followers in `zone-loss-small.toml` lagged to the end.

## The small workload

`zone-loss-small.toml` on a shared machine. No run had a violation. Most failures are reconnects that reach their deadline.

| Build | Failed calls in each run |
|---|---|
| With the changes above and the lighter simulator | 0, 0, 0, 0 |
| After 0ef03df | 10-27, and once 2. On a quiet machine, 26 |
| The same with 0ef03df reverted | 0 |
| After 0ef03df, with a preferred leader's appends under 256 KiB in the replication lane. Kept | 7, 0, 0 |

So the first zeros probably depended on the lighter simulator, and the three runs of `zone-loss.toml` that had it (seeds 3104, 3106 and 3107) may too.
In the failing runs the returned nodes did not get their leaderships back. We suspect that one wait for a full link exceeded 64 KiB of entries, which kept them catching up.
At full size only the run at 390 Mbit/s has the limit of 256 KiB, so its slower recovery may have either cause. Latency is normal 49 s after the return at best, and often not within the remaining 72 s. The roofline is about 17 s.

## Bytes and cores

The bytes that stayed high after the revocations at 30% of the peak were probably held commits. At 10% a device that moved 12 s after the last revocation downloaded about 50. In the larger run the gateways
read up to 3,000 groups a second from the leaders, as they do when held commits exceed their memory. Simulated devices fill no trees, so that was not the cause.

| 15% of the peak: 48,000 connections, 6,000 messages/s | Deliveries/s | MB/s to devices; between nodes | Cores |
|---|---|---|---|
| 15% of the goal | | 195 in all | 4.7 |
| Before any revocation | 194,000 | 171; 43 | 11.2 |
| With one of 3,000 groups every 12 s, which is half the rate of the whole peak | 278,000 | 317; 51 | 13.1 |

The goal for cores is missed 2.4-fold, and we found no large item. At 10% a gateway's profile had 39% in writing to devices, half of that in the kernel, 14% in requests, 13% in streams and
routing, and 11% in the scheduler. The data nodes take about half of the cores at this size, where a Raft round carries few messages. The floor of 18 µs a delivery alone is 3.5 cores.
