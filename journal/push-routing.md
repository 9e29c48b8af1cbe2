# Subscriptions per group against routing by presence

This records the first design. [push-streams.md](push-streams.md) and [device-cursor.md](device-cursor.md) replaced its subscriptions, and the
two benchmarks below exist only in 169307f.

## Problem

A group's leader must find the gateways with an online member, and each gateway its sessions.

- **Per group.** A gateway subscribes once to each group of its devices. Routing is one lookup on each side.
  The state is proportional to the memberships of online devices.
- **By presence.** Every data node knows each online user's gateways. For each record, the leader lists the
  members, looks each up, and sends each gateway the record and its recipients. There is no state per group.

## Measurement

`go test ./internal/gateway -run '^$' -bench Routing -benchtime 200000x -count 3`. Both routers run in one
process, from the event to the gateways' session lists, with encoding and decoding. The per-group one uses the
production index. The presence one is a prototype without the replication of presence. 50,000 users, 7.5 million
memberships with the group sizes of `workloads/peak.toml`, 80,000 online devices on 16 gateways, Zipf 0.7. Both
find 17.52 sessions per record. The host was heavily loaded, so compare the rows only with each other.

| Router | µs per record, three runs | Bytes between nodes per record | Extra state per device |
|---|---|---|---|
| Per group | 9.8, 13.0, 13.9 | 2,269 | 9.6 KB |
| Presence, all member lists in memory | 14.4, 15.3, 16.1 | 2,686 | none, but memory for all memberships |
| Presence, member lists scanned from Pebble | 24.9, 27.8, 37.9 | 2,686 | none |

## Decision

Per group. The first presence variant needs memory in proportion to all memberships, which no process may have.
The second costs twice the CPU, most of it on the shard's leader, where adding gateways does not help, and puts a
storage scan behind every message. It also needs each connect and disconnect sent to every data node.

The margin is smaller than I expected: under 1 µs per delivery, against a third of a WebSocket device's memory.
What settles it is recovery. A gateway with subscriptions knows each group's head, so after a leader change or a lost
push it compares heads by itself, and verifies users again only where a removal was missed. With presence it knows
no heads, and every device would have to send all its cursors again.

The leader's index began as a map from string to a slice of streams, 5.5 KB per device in the delivery benchmark.
It is now a map of bit masks without pointers; see [push-transport.md](push-transport.md).

## Subscriptions at peak size

`go test ./internal/gateway -run '^$' -bench Subscriptions -benchtime 1x -devices 26700 -gateways 12` builds one of twelve
gateways of `workloads/peak.toml`: 4.0 million subscriptions to 1.13 million groups. Three runs each on a shared host.
The collection time is the difference of two measurements, so it is noisy.

| Tables | Bytes per subscription | CPU per collection, ms | µs per group after a leader change |
|---|---|---|---|
| An object for each group, with pointers to sessions | 76 | 1,390, 1,800, 880 | 7.0, 8.5, 7.3 |
| Values in the map, and session keys in an arena | 74 | 230, 670, 80 | 5.1, 7.5, 6.5 |

For leader changes I also built a hash array of each group's latest log index, so that a new leader could answer
"unchanged" without a read. The group service began to cache heads on every replica at the same time, so I dropped it
unmeasured.
