# Losing a gateway

**Problem.** Latency must be normal within 5 s of losing a machine. Devices took about 6 s to leave a partitioned node,
and all of them moved to the next address in the list.

## Leaving the node

Each client now has its own order of addresses, and dials the next one after 300 ms without a TCP answer. A node that is
cut off tells its clients. With three local nodes and 488 devices, latency was normal 0.9 s after a kill, 2.0 s after a
partition and 3.0 s after a pause (one run).

My first test of isolation was "no lease for 1 s, and most shards fail a probe". With 48,000 devices on three machines
it turned a kill into a collapse. This sequence is inferred from metrics and profiles:

1. The devices of the lost node fetched what they had missed. 28,000 fetches queued at one leader, and leases lapsed.
2. Each remaining node took slowness for a partition and sent all its clients to the other.
3. Requests behind a shed authentication got `UNAVAILABLE`, over 10 million times, which also makes a client leave.

79,000 of 1.44 million authentications succeeded, and latency never recovered. Isolation now means that the peer
transport hears nothing from most peers, which load does not cause. Those requests get `OVERLOADED`, and a client that
left a node for its refusals stays longer on the next. In the rerun only the partitioned node announced isolation.

Three nodes on one core with 6,775 devices did not reproduce the loop. There a partition, 6 s after another node's
restart, cost 19 s before these changes, and 10 and 8 s after them.

## Subscribing again

A reply with a group's head can overtake a push, because they use different connections. The gateway then skipped to
that head and notified every local subscriber, and each fetched. More load meant more lag, so more fetches: 1,700 a
second beside 3,300 messages on one gateway. The leader now returns the missed records with the head, which also covers
a leader change.

The rerun showed the same race with removals. The subscription budget of one gateway stayed full for 40 s. A head that
overtakes a removal made the gateway verify all subscribers again, behind the backlog. Now only the new subscription
waits, and batches grow from 1,024 to 8,192 while the leader answers quickly. Tests cover the race, but its share of those
40 s was not measured.

## Open

- Clients do not return to a node that has recovered, until they reconnect for another reason.
- An idle device notices a silent node only after its 10 s ping.
- Connecting costs 2.1 to 2.3 ms in the delivery benchmark. By its profile, TLS is 0.6 ms, the gateway's tables 0.3 ms and
  authentication 0.1 ms. Most of the rest is the benchmark's model of the leader, and garbage collection.
