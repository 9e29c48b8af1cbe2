# An own commit takes effect through the log

## Problem

A device must recognise its own accepted commit after a lost reply, a crash or a restore. The usual answer is to store the
pending state before sending. A revocation sends 3,000 commits, and none of them should wait for the disk.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Store each pending commit, then send | A second serialisation and an fsync before each commit; a separate recovery path | Not built |
| Adopt the result when the reply arrives | Messages logged between the cursor and the commit are applied out of order | Not built |
| Turn the reply into a log record and queue it | None on the network path | Chosen |

An outer commit is reproducible from its operation secret, so the pending result is only a cache. Without it, the device
processes the record as a sibling would. Pushes, fetches, conflicts and own commits enter one sorted queue, and one
function applies them. The store is written behind, in order, so it always holds an earlier consistent state.

Two things still wait for the disk: an inner commit (fresh randomness) and a message (its ratchet step).

A resync follows the same rule. The external commit is built on a pruned tree and its result is discarded. The device
reaches the new epoch by replay, or by joining from that commit, and both validate the whole tree. There is no second
state for the backlog, and messages stay in order. The price is that a stale device cannot send in a group until it has
read that group's backlog.

## What failed

- **A certified but false credential stopped the account log.** The service certifies the epoch that a committer claims.
  The first version returned an error on a mismatch, so a thief could have kept its siblings from ever reading the
  revocation. Found in review. Such a commit is now applied without a credential, and the device commits again.
- **Two copies of one store displaced each other without end.** Each resynced in the inner group to get the other's
  epoch. The third sibling sent it, but had already deleted the generation in question, so the copy resynced the outer
  group too, and the other copy repeated this. Resyncing lazily did not help, nor did retrying the resync. What did: the
  third sibling seals the new epoch under the previous inner epoch as soon as it applies the resync, and the displaced
  copy waits for that. Messages sent before the first resync are still a gap, the price of deleting consumed secrets.
- **One ordered write queue delayed the report itself.** With about 90 sibling processes on one disk, the inner commit
  waited 21 to 38 s behind queued group states. It is now written ahead of the queue, under its own key. If that takes
  over 150 ms, the report goes without it. Batches that nobody waits for are delayed by ten times the previous write's
  duration. The three changes were not measured separately.
- **A membership that began and ended while the device was offline left no trace.** The join reply now names the previous
  removal, and the device reports a gap.
