# Receipts against a rollback that includes the ledgers

## Problem

By default a node's ledger is on the volume of its data. After a rollback of those volumes, release 0.2.0 served a revoked
laptop. After one start on empty volumes, every device stopped with `ErrRevoked`. Only devices and the copy beside the backups
remember what the cluster has lost.

## Options

| Question | Option | Verdict |
|---|---|---|
| What proves a loss | A position above the shard's | Fails once the shard has passed that position again |
| | A hash for every position | One row a second for each shard |
| | A hash that changes with each entry and each leader | Chosen. A rollback restarts the nodes, so a new leader adds another nonce |
| Who can verify it | An Ed25519 signature | Nobody but the service needs to, and each connection would verify four |
| | An HMAC with a key derived from the sender key | Chosen. It is computed once for each position, and takes 1.0 µs to verify |
| Which position | The latest applied | A copy by hand with intact ledgers could then count as a loss of the ledgers |
| | The latest on a majority of ledgers | Chosen. It covers each acknowledged entry, but lags other commands by a second |
| Group shards | Ask them at each connection | A connection would depend on three more shards |
| | Forward in batches, once a second for each node and shard | Chosen |
| | Receipts for messages too | Not built: each send would write to the device's store once more |

A receipt names the time at which its shard's data was created. Without that, one device that enrolled during a start on empty volumes
would fence the real cluster on its return.

A device used to conclude from two authentications as an unknown key that a restore had lost it. That check is deleted. The device
says that it is enrolled, and the service makes the refusal final only after a `resume`.

## Failures

- After such a rollback, the cluster and the copy use the same indexes for different entries, and a replay skips an index that
  the shard has. The follower therefore presents its own head before it copies, and `resume` does not trust copies that disagree.
- Audit entries were added to the ledger at the same time. The first step of `resume` then appended one before the replay, at the index of
  a lost inner commit, which was skipped. The test that restores data of 0.1.0 found it. That also showed an older fault: a sibling whose
  inner Remove was in no ledger never repeated it.

## A resume from old ledgers

Receipts of earlier incarnations were ignored, so a `resume` hid a rollback that included the ledgers. A majority stores each position before it has
a receipt, so a resume that found a majority now records the newest position. A later receipt of an earlier incarnation then fences the cluster.
`--trust-ledger` records none, because a copy outside the cluster always lags by some ticks. Positions that only the replay covers have no hash, so
a cluster that also served past the receipt's position, and was then restored to a backup from before it, is not detected.
