# Damaged files and full disks

## Damage

A flipped bit in a blob file failed fetches for good while the status said healthy. A damaged blob footer
crashed each start, and a truncated table stopped it. The cause was our trust in Pebble's corruption event.
Pebble 2.1 does not raise it for blob values, panics when it would raise it for a blob footer, and does not mark a
wrong table size as corruption. Nothing read cold data at all.

| Option | Outcome |
|---|---|
| Iterate over the store in the background | Rejected: the block cache hides damage, and it misses the manifest and the markers |
| Parse every file in a directory listing | Rejected: a table being written, or a manifest being appended to, looks damaged |
| Record the size and checksum of what Pebble writes, in its file system; parse only files from before the start | Built. It also notices deleted and truncated files |

A start opens the store read-only first. Opened for writing, Pebble takes a truncated manifest for a torn
write and deletes the tables that it no longer lists, which may be the last copy.

A scrubber adds a risk: one bit in unread data stops a node, and with another node down that costs the quorum.
So a node that finds damage in the background reports it and serves on until the others can replace it.

A digit flipped in `format.json` or `topology.json` still parsed, as another version, node or cluster. Both now have a checksum.

`TestDamageEndsInQuarantineAndRebuild` applies 18 kinds of damage, to a stopped and to a running node.

## A lost ReadIndex

Raft checks the quorum of a read only when a heartbeat response arrives. If the other voter is removed first, none
arrives, and all later reads of the shard queued behind that one. The request is now repeated after two ticks, with a
round number so that a second answer cannot confirm later reads. One reader on each of 8 shards did not reproduce it.
Eight on each of 12 did, in one of three runs.

## Full disks

One limit refused every write, revocations and expiry included. It is now a reserve with a lower hard floor. A follower
cannot refuse only messages, because its log interleaves them with refreshes. So it reports its condition in heartbeat
responses, and the leader refuses messages and ordinary commits when a majority needs a low disk. Refusing
when any voter is low would protect every reserve, but one full disk would stop all messaging.

Account commands are never refused by the reserve: a revocation needs links, inner commits and generations.
