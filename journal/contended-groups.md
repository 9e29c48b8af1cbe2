# Writers of contended groups on full links

**Partly deleted in 0.3.0.** Carried changes have replaced these turns ([pending-changes.md](pending-changes.md)). The gateway's order remains.

## Problem
In the fault test (`fault-test.md`), 295 calls timed out after 60 s at dee4a3c. All were in three groups of 200, which a revocation sealed about once a second, and in two small
groups with several Adds and Removes a second. The guess was that a lagging sender never catches up with the Adds. A build that recorded every request showed other causes.

| Evidence | Cause | Change |
|---|---|---|
| One attempt took 13 to 25 s, and then had lost its epoch | The gateway started the newest request first, and a busy group, being above its fair share, never counted as newest | A write that follows a conflict skips the window. Each call waits there once |
| By reading | A commit that waits 2 s in the leader occupies the window, so the holder of the turn queued behind the others | The same |
| By reading | After each wait for a seal, `Send` slept for a backoff of up to 4 s, and the group was unsealed for about 1 s at a time | At most 50 ms once the log has advanced |
| 700 lost commits in 4 s in one group | During a refresh's turn, every other committer built and uploaded a commit each 100 ms | They wait in the leader, and their queue is suspended |
| By reading | Every waiting sender commits an eviction. The losers then queued for turns that they did not need, and missed the unseal | `only_ends_epoch` |
| A device lost every attempt for 72 s, while others won 110 epochs | A turn that expired in a pause or a long round trip went to the end of the queue. The next turn then blocked its commit | The turn outlasts a pause, keeps its position, and may be used late |
| By reading | A device's commits took its mutex in no order | They run in the order of the calls |
| Refusals and conflicts carried 220 MB in 42 s of a local run | They replayed records that had been pushed during the wait | A refusal by a seal, and a conflict without a turn, carry only the head |

Only the turns were measured alone. Twelve members commit repeatedly for 48 round trips, in virtual time (`TestSlowCommittersAreServedInTurn`):

| Round trip | Epochs before; after | Slowest commit before; after |
|---|---|---|
| 0.4 s | 45; 46 | 7.9 s; 8.2 s |
| 1.2 s | 33; 44 | 31 s; 24 s |
| 2.5 s | 30; 44 | The whole run, both times |

A turn lasts at most 2 s, so a slower member can still starve in a group that is never idle. A longer one would let each abandoned turn stall the group for as long.

Omitting the records saved few bytes: fetches in the large groups rose by about as much, in runs that are not strictly comparable. `TestMeasureSendsAmongAdds` had medians of
191 and 386 ms as before, but a maximum of 755 ms instead of 458 (one run).

## The order of the gateway's queue
With those changes the next run had 7,788 failed calls. Two other causes, in `fault-test.md`, halved the throughput of eight shards for 70 s. Replaying one shard's rates, serving
in order would have delayed no call by over 40 s. But the oldest calls got a quarter of the starts, were refused after 30 s, and lost their position at each change of node.

| Option | Assessment |
|---|---|
| Newest first | The best median, but a backlog of seconds can fail calls. It existed because a write that waited long lost its epoch and waited again, which no longer happens |
| Earliest deadline first | Needs no new field, but a short timeout would buy priority, and a call without one would never run. Not built |
| Oldest call first, by a wait that the client reports | Chosen. One start in eight goes to the newest, because a client can lie. A message that has waited long is uploaded twice if its epoch has ended |
