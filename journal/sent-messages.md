# Listing what a revoked device sent

A thief's message reached the owner's other devices as the owner's own, and nothing could tell them apart: siblings share one leaf.

## Options

| Option | Cost of a send | Why not |
|---|---|---|
| The device names itself in the ciphertext | None for the service | The thief lies, and members could tell siblings apart |
| The existing sender tag | None | The client chooses it |
| An index row for each message | A second key in the store, at a random position, and its expiry | It doubles the keys that a send writes. Not built |
| An index row for each device, group and hour | The same for most sends, since there are far more memberships than messages an hour | Not built |
| **A digest of the device key in the message's row** | 8 bytes and one xxHash of 32 bytes | Chosen |

The row moves to segments and into backups as it is, so nothing else had to learn of it.

## The search

- The account supplies the groups. Its tombstones last 180 days, so they cover groups that the user has left.
- A group is read from the start time to the user's refresh. The start is found by probing backwards and bisecting, which also
  crosses the hole that a restore leaves. Leaders' clocks differ, so the probe aims 5 minutes early and the scan filters exactly.
- A page walks the shards in turn, until it has 1,000 messages or has read 64 MiB. Asking all shards at once would need either a cursor
  for each shard, or a merge that discards most of what they read.

`BenchmarkIncident/3000/list_sent_messages` lists 3,000 messages in 3,000 groups in 0.53 s, in one run on 32 cores at a load average
above 75. Those logs are short and not archived. The time grows with all messages in the user's groups since the start time, which
has not been measured for a month of history.
