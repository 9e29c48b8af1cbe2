# Pulling events, and serving a slow consumer from a cursor

## Problem

On full links the push path made its own load ([full-links.md](full-links.md)). A deferred push became a notification, and each
notification a fetch at a leader. A lost push or a new leader made a gateway compare the head of every group.

## Between leader and gateway

| Option | Result |
|---|---|
| Keep one-way pushes, and add credit | Not built. It keeps the push numbers, the inbox and the detection of losses |
| One long poll in flight for each shard | Chosen. The poll is the credit, the batch and the acknowledgement |
| The Raft index as the cursor | Not built. The state machine does not see it, and a restore reuses it |
| A hash of the last two events as the cursor | Chosen. Every replica computes it, with no stored format. One event is not enough, because a retry can repeat it after a rollback |
| One stream for each organization | Not built. A group shard knows no organizations, and a gateway of one large organization would index all its memberships |

A leader change still sends 4 bytes for each followed group. With 9,000 groups it verifies no membership, and all 9,000 if the new
leader has just restarted (`TestRecordsMissedInLeaderChangeArePushed`). Verifying everything is the only recovery. Comparing heads
first would be cheaper, but cannot show that a rollback has undone an addition.

## Between gateway and device

The writer takes pushes from a queue when it is about to write, so the lease and the link's credit are checked then. A connection
that is behind holds ranges of sequences. Letting devices pull everything from the cache would have been less code, but sessions
that share a connection would each take a copy.

## Runs

`workloads/zone-loss-small.toml`, which offers 600 messages/s. One run each, on a host with a load of over 100 on 32 cores. Flow
control changed between the rows too, so a row is not the gain of its change alone. 169307f falls to no messages.

| Added | Deliveries/s | Delivery p50 | Fetches/s at the end | Failed calls |
|---|---|---|---|---|
| Streams, ranges, summaries and homes | 4,473 | 11.3 s | 822 | 777 |
| The cache answers fetches, and a device's cursor trims its ranges | 4,761 | 8.1 s | 473 | 519 |
| No records older than 3 s in a stream; clients return sooner | 6,143 | 1.0 s | 40 | 953 |
| Headers only where no member is online; a moved client ends its pushes | 6,889 | 1.2 s | 38 | 1,278 |
| One fetch at a time in a group; homes are updated | 7,149 | 0.95 s | 74 | 1,142 |

No run had a violation. In none was latency normal by the end, 72 s after the zone's return: the links were about 95% full and still
draining the backlog.

## Wrong guesses

- I thought that ranges alone would end the fetches. A lagging device reads a group before it sends, once for each waiting `Send`,
  and was then pushed the same records.
- A gateway that returned from a partition took all the old records that the leaders had kept, for sessions that had left.
- After a move, the previous node kept pushing until the last call there was answered, for up to 60 s.
- Raising the weight of catch-up from 2 to 12, that of new records, should have spread the lag evenly. With 64 devices on a connection
  the delivery p99 was 33 s instead of 15 s, in one pair of runs in which the devices also failed over less evenly.
- A gateway read no stream of a shard on which it had no group, and so missed additions there.

## Open

- Only an account shard's leader has events, so its successor reads the head of each connected user.
- One mutex guards the index. Routing holds it for about 3 µs a delivery, which limits a gateway to about 300,000 a second. The
  writes take 8 cores by then.
