# One cursor for a device

## Problem

A device sent a cursor for each group after every authentication, and each was verified at a leader. `Sync` fetched from each
group. A woken phone in 3,000 groups made 3,006 requests to find one message.

## Options

| Option | Assessment |
|---|---|
| A position for each shard, issued by the gateway | Not built. The device must store it atomically with all its groups, and the gateway must push it even when nothing changes. After days offline it needs a durable position of each group's last change, which is a write for each message. A rollback reuses positions |
| Hashes of the device's own cursors, in buckets | Chosen. Nothing is stored, so it cannot pass a record that the device lacks, and its age does not matter |
| A sketch from which the gateway decodes the cursors | Not built. It saves a round trip, but fails above a number of changes and then needs the buckets anyway |

The cost is a second round trip for the records, and a pass over the user's groups in the gateway. In return the index can be a
cache: a group that it lacks shows as a differing bucket, and the device then names it.

The index is filled from the account's list of groups, and each entry is verified at its group shard. An index from users to groups
in the group shards would save the first call, but needs a migration.

## Results

A phone in 3,000 groups that opens its store and calls `Sync` makes 6 requests for one new message, and 11 for a message in each of
1,500 groups. None is a fetch. The summary and its response are under 2 KB together.

`go test ./internal/gateway -run '^$' -bench Delivery/websocket -benchtime 1x -cpu 4`, alternating, on an overloaded host. Server CPU
for a connection, with a full TLS handshake:

| | ms |
|---|---|
| 169307f, 150 groups | 2.27, 2.51, 2.31 |
| At a home gateway, 150 groups | 1.04, 1.27, 1.10 |
| At a home gateway, 3,000 groups (`-devices 2000 -groups 3000 -gateways 3`), one run | 1.52 |
| At any other gateway, 150 groups (`-cold`), one run | 2.53 |

That misses the goal of 0.9 ms. In a profile of 1.14 ms, TLS was 0.64: X25519 0.17, ML-KEM 0.15 and the certificate's signature 0.08.
The device's signature was 0.12 and the HTTP upgrade 0.10. So the floor with this handshake is about 0.85 ms on that host. Resuming TLS
sessions would save only the certificate's signature, and only on the same node. Dropping ML-KEM would weaken the connection.

A set of header-only topics on each side of the stream raised the 3,000-group case to 2.03 ms. A flag in the existing entries
replaced both.
