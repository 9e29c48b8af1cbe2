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
- **Two copies of one store displaced each other without end.** See [store-copies.md](store-copies.md).
- **One ordered write queue delayed the report itself.** With about 90 sibling processes on one disk, the inner commit
  waited 21 to 38 s behind queued group states. It is now written ahead of the queue, under its own key. If that takes
  over 150 ms, the report goes without it. Batches that nobody waits for are delayed by ten times the previous write's
  duration. The three changes were not measured separately.
- **A membership that began and ended while the device was offline left no trace.** The join reply now names the previous
  removal, and the device reports a gap.
- **That gap missed a Remove and Add in one commit**, which ends no membership, so the messages before it vanished. Following
  only the latest join also turned readable messages into a gap whenever a sibling had resynced. The group now keeps a
  user's last 7 joins, and a device starts at the earliest that it has missed.
- **A Remove and Add in one commit could lower the credential epoch (I3)**, because pooled KeyPackages are older than the
  leaf. Refusing that alone would have made such a repair impossible. Emptying the pool at each inner commit would waste
  it. So a claim can name a minimum epoch, and the last-resort package is replaced after each inner commit.
- **Nobody called the repair of a wrong `external_pub`.** Polling would add reads to every commit, and the request that
  replaced a GroupInfo left no record, so it could undo a repair unnoticed. That request is deleted. Each commit record
  carries the key (34 bytes), about 16 members verify it, and one that finds it wrong commits. That commit yields to
  reservations like any other. If no member repairs it first, a resync still completes the revocation.
- **An unusable join moved the cursor without a gap**, so the messages of the memberships before it vanished. No directed
  test had both. `TestRandomDeviceLifecycles` found it in 2 of its first 12 seeds. The cursor now stays, and 300
  seeds then passed (`go test ./internal/e2e -run RandomDevice -first-seed N -seed-count M`).
