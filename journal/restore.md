# Surviving a restore

## Problem

Back up, revoke a laptop, send five messages, and copy the data directories back. At 169307f:

- the laptop was active again, while the phone still reported the revocation as done;
- honest devices could neither send nor resync;
- new messages reused sequences, so a receiver got two of seven, with no gap and no error;
- after a recovery, two members held one epoch with different authenticators.

An unsafe recovery did the same. [docs/restore.md](../docs/restore.md) describes the present behaviour.

## How a device notices

| Option | Verdict |
|---|---|
| Compare the head with the cursor | Fails once the log has grown past the cursor, and a lagging follower looks the same |
| A running digest in every record and cursor | Correct, but costs a hash for each message and bytes in each push. Applications would need a second number to identify an event |
| An incarnation in bits 36 and up of every counter | Chosen. Cursors only rise, so every existing comparison, cache key and event position stays valid. A restore looks like a gap |

Until the first restore, no record or push has an extra byte. After it, a sequence is a varint of 8 bytes. No code may loop from a
cursor to a head. An incarnation [follows the clock](bugs/second-restore-reuses-sequences.md), so that it still rises if every ledger is lost.

A restore certificate signed by an offline operator key was dropped. The nodes hold the issuer key, whose holder can already enter
any group, so the second key would protect nothing. It would be one more thing to lose in a disaster. A credential from the new
incarnation is the certificate.

## How the cluster notices

Directories that are copied back by hand carry no mark. So each shard has a position, which is also stored outside the data directory,
in the ledger. A leader that finds a ledger ahead of its data fences the shard. Storing the position with every message would add
a second fsync to the message path. It rises at most once a second instead, and with every ledger entry. A copy that loses
less than a second of messages, and nothing else, is noticed by [commit marks](bugs/rollback-of-the-last-second.md).

## What the ledger holds

| Option | Verdict |
|---|---|
| Revoked keys only | Locks the laptop out, but a device linked after the backup is unknown, and every sibling is ahead of the restored inner group |
| That, and a higher revocation count for all users | Forces a refresh of every membership in the cluster |
| The commands that decide access, replayed through `Apply` | Chosen. Inner groups and device lists return to the state that the devices have |

Each entry records its outcome. If a replay has another outcome, or a group shard knows a higher revocation count than the account, all of
that user's devices are revoked. Removals of members are entries too, because the first member to return may never have seen
the removal. Devices repeat the removals that they have seen as a second line, for a ledger that was trusted wrongly.

## Why each group is rebuilt

A member that applied a lost commit has deleted the secrets of the restored epoch. If each such member resynced when it returned,
it would lose every message sent before then, and the service cannot tell which members those are. So one member replaces all leaves
before the first message, and the others get a Welcome. Last-resort KeyPackages are in the ledger for that purpose. Idle groups
are rebuilt over a week, which spreads the cost.

## Measurements

Three nodes, with four shards, on one shared machine whose load average was 50 or more. Single runs unless noted.

| What | Result |
|---|---|
| Acknowledgement of a revocation, median of 100, three alternating runs | 6.1, 7.5 and 7.2 ms; without the ledger 5.5, 6.5 and 6.0 ms |
| `resume` with 1,002 accounts in one group | 0.13 s |
| The first `Send` in that group, which rebuilds it with 3 commits | 0.86 s; creating the group took 0.28 s |
| `resume` with 3,000 groups of two | 0.34 s |
| From then until a lost revocation in those groups is done again, with the sibling's reconnection | 4.4 s |
| `workloads/restore.toml` (741 devices, 4,228 memberships): from killing the nodes to serving, with 1 s of downtime | 1.7-2.0 s |
| The same with 3,000 users (4,253 devices online, 60,243 memberships), with a saturated load generator | 4.0 and 3.4 s. No call failed, and the slowest send took 9.3 s |

`resume` reads every membership, so its time should grow with their number.

## Defects found on the way

- An account with no entry in the restored index kept its membership version, so its devices never reported a lost membership.
- Two authentications completed out of order, and a newly enrolled device concluded that a restore had lost it. It now confirms that
  in a second session.
- With two restores 3 s apart, the simulator found a queued record of a lost incarnation that blocked the log, and a `Send`
  that failed because the second restore interrupted its rebuild.
- An idle shard never refilled an emptied ledger. Its leader now asks each copy every 3 s.
- With 3,000 users, one device reported a gap over two later messages. Its sibling had made an ordinary commit with a new credential
  before the rebuild, and the user's KeyPackages were still too old to replace that leaf (I3). A commit now starts the rebuild first.
  Removals and refreshes do not: see the next section.
- That run made 1.26 million authentication attempts. Each end of a session started one more loop of retries. Only the latest continues now,
  and the run makes 244,000, nearly all while the shards are fenced.
- A second restore made all idle groups commit at once. When those commits became rebuilds, their leases expired under the load, and each
  new holder repeated the work: up to 36 commits in one group, and 4,439 failed calls. Idle groups now keep their due time, a rebuild's
  lease lasts at least 15 s, and a late holder stops. Restoring the *same* backup twice still makes online devices rebuild all their groups.
- A test once found no fence after a copy by hand and the loss of all ledgers. A shard recorded that it had a ledger only with its second
  tick, so a copy from its first second expected none. It now records that before it serves.
- With a ledger that lacked inner commits, a sibling reported a gap over a new message in 2 of 36 runs. The guess was that it did not wait
  for the derivation epoch of the first sibling's inner resync. It did get that epoch, but without the secrets that the sender had already
  used and deleted. Waiting for the siblings would not help an offline one, so those deletions are now deferred by a day.

## Rebuilds that skipped a member

In a randomized run, an online device lost the first message after a third restore. Its user had rebuilt the group after the
second, with a new credential, and the nodes stopped 0.4 s later. The pool is refilled after up to 0.5 s of jitter, so the likely state
was a leaf in the backup that no KeyPackage in the ledger could replace (I3). A test that builds this state loses the same message.
Reading the rebuild found two more ways to skip a member.

| Cause | First fix, since removed | Its cost |
|---|---|---|
| A connected user has yet to upload | The claim waits for the upload | Up to 10 s for the first `Send` |
| The leaf is newer than the last-resort KeyPackage | A device uploads that KeyPackage before its first leaf with a new credential | One count and at most one upload for each credential |
| A claim had no answer for 10 s, or failed because the rebuilder disconnected | Only a final refusal ends a claim | A second loop of claims beside that of the repair |
| A sibling's removal or refresh changed the leaf during the rebuild | Only a leaf from a KeyPackage counts as replaced | At most five more rounds |

Those fixes left the offline user whose KeyPackages a revocation has voided, and they relied on the rebuilder. The mistake was to
make the Welcome always succeed. Now the state machine checks the outcome: a rebuild ends only when each member has a join after the
`RESTORE` record. The service proposes to evict the others, so escrow covers every cause, and all four fixes were deleted.

| Option for a member without a Welcome | Verdict |
|---|---|
| Wait for a KeyPackage | Closes the group without limit |
| Keep the leaf, and deposit for its user anyway | Senders refuse a deposit for a user with a leaf, and that check limits what a node can ask for |
| Evict | Chosen. It needs no new row or command. It costs one account read and two Raft entries for each such user, and a deposit in each epoch until they return |

## Joins that a restore interrupts

`workloads/restore.toml` once showed an unexplained gap. It ran with other seeds, and in three variants: offline siblings that return
during the restores, four more revocations around the first restore, and a kill, a pause and a partition. Three runs shared each
8-core machine. Of 42 runs, 8 failed.

| Runs | Cause | Fix |
|---|---|---|
| 2 | A resync was applied just before the nodes stopped. A sibling followed it and deleted its secrets. The transport sent it again after the restore, and the rebuild started from it | An external commit carries its incarnation in `after_sequence`, and conflicts after a restore. A creation has no cursor, so a device resyncs if it was accepted in a later incarnation than its credential's |
| 1 | The restore lost a rejoin while the device read its eviction. The service refused the deposits, and the device took that as final | A refusal for lack of membership ends the join instead of causing a gap |
| 5 | The simulator's stolen copy decrypted no control probe. Its original had made the inner commit that follows a restore, which a copy cannot follow | The simulator copies again and repeats the probe. It keeps the keys of both copies |

The next 45 runs, with new seeds, had no violation and no failed call. A later change let the report follow the first control probe instead
of the last. A restore then sometimes lost that probe, so a run with a restore waits for all again. The next 44 runs passed.

## On separate machines

600 users sent 200 messages a second to three 2-core nodes. A backup of 48 MB took 0.9 s. All three were killed, and three other
machines restored it and resumed from the copy of `backup ledger --follow`. They served after 2.8 and 1.8 s in two runs, no call
failed, and latency was normal 15 s later. The first run broke P9: a removal 220 ms before the kill was not in the copy, and
the simulator's devices have no store, so none repeated it. A device without a store now keeps the removals in memory.

## The lag of the copy beside the backups

`backup ledger --follow` asked all nodes four times a second, and each round waited for every node, for up to 10 s. So the copy
was furthest behind while machines were failing. It now keeps one long poll at each voter of each shard. A comparison with all nodes,
once a second, finds the voters and says whether the copy is current.

| From the reply to a revocation until the copy has it, on loopback; three alternating runs of 15 | Medians | Maximum |
|---|---|---|
| Four polls a second | 158, 140 and 141 ms | 237 ms |
| Long polls | Under 0.1 ms: the entry was nearly always there already | 0.4 ms |

A distant copy still lags by up to a round trip. Only an acknowledgement that waits for the copy would close that gap, and it would make
every revocation depend on one more machine. So `resume` refuses the copy by default, and says what `--trust-ledger` risks.

## Planted bugs

All on `workloads/restore.toml`, which shows no violation without them.

| Planted bug | Violations |
|---|---|
| The ledger is not replayed | 185 of P9, and thousands of other promises |
| Removals are not repeated | 2 of P9 |
| Revocations are left out of the ledger | None of P9: the next entry's outcome differs, so all of the user's devices are revoked. 4 of P3 and 420 of P7 |
| The rebuild replaces no leaf | 1,740 of P7 |
