# Revoking 80,000 devices as one job

## Problem

`korvel admin revoke --file` was a loop in the client. Each row made three admin calls, each of which asked every account shard whether the administrator
is deactivated. Each user's sealer then called every group shard twice, once for the seal and once for a ledger checkpoint, which is a log entry too.
3,000 devices took 98 s to lock out. The loop ended with the command, and an unrelated theft queued behind it.

## Roofline

80,000 devices of 50,000 users have 7.5 million leaves. The default layout has 8 account shards and 16 group shards, with three replicas.
The unit costs are from [recall.md](recall.md), or estimates.

| Work | Count | Each | Core-seconds | Serial time on one shard |
|---|---|---|---|---|
| Apply a revocation, its seal, its durability and an eviction | 230,000 × 3 | 60 µs | 41 | 1.7 s |
| Read the memberships for the seals | 3 × 7.5 million | 0.7 µs | 16 | 2 s |
| Apply the seals: one cold member row for each leaf | 7.5 million × 3 | 15 µs | 340 | **7 s** |
| Apply the groups' reports to the accounts | 7.5 million × 3 | 15 µs | 340 | **14 s** |
| The list, 55 bytes a device | 4.4 MB × 2 | | | 70 ms at 1 Gbit/s |

So the floor is about 10 s until sealed, and the accounts need 14 s of the 300 until done. The groups' commits bound the rest.
The per-user calls would add 1.6 million calls and log entries, and 4.8 million with the 48 group shards of 2 million users.

## Options

| Option | Verdict |
|---|---|
| The client sends pages of 1,000 rows | An exit between pages leaves half a list, and nothing shows it. Not built |
| The receiving node splits the list, and each account shard stores its part | No coordinator, but the part of an unavailable shard is lost. A shard could not check a gateway's part against the administrator's signature. Not built |
| A new command that revokes many devices | The ledger needs an outcome for each user anyway, and Raft already writes concurrent commands together. Not built |
| Counters of progress in the job's row | One more write for each step, and wrong after a restore. Not built |
| **One account shard stores the whole list in one entry. Its leader sends ordinary revocations in batches, and computes the progress from the accounts** | Chosen. Accounts keep no state of the job but its ID in the status and the audit entry |

[recent-sign-in.md](recent-sign-in.md) rejected a job record, because a revocation would depend on a second shard. Any shard may store a job, so it depends on no particular one.
The signed grant of that entry is deleted.

## Attacks on paper

| Attack | Answer |
|---|---|
| The storing shard is down at the start | The next shard is asked after a second. Two copies of a job are harmless, because a revocation is idempotent |
| Its leader crashes | The next leader sends every batch again. Accounts skip the reported devices without a log entry |
| Another shard is restored to before its batch | The job ends only when each device is acknowledged, and repeats the batches until then |
| A gateway edits the list, or reuses the token | The storing shard verifies the signature of the list's digest. Only data nodes may send batches |
| The file is run again after users have recovered | A name is refused if its device is newer than the file. The job holds keys, never names |
| The job's seals queue ahead of an unrelated theft's | Each account shard has one bounded batch in flight for each group shard. The theft bypasses those queues, and waits for at most 8 batches of 60 ms |
| A semaphore bounds the job's sealers, and one group shard is down | Every slot would wait for that shard, and the other groups would stay unsealed. So only reads and proposals take slots, and each group shard has its own queue |
| A user's second device refreshes before it is revoked too | The list is sorted by user, and a batch ends between users |
| A surviving phone is switched off | The default eviction after 10 minutes misses the target. A job evicts after 2 minutes, unless a Replacement is uploaded |
| Polling the progress slows the job | The counts read one or two rows a device. The reasons read every pending leaf, so they are on request |

## Measurements

Three nodes shared one busy machine of 32 cores. The derived population had 52,000 users with two devices and 30 groups each, and no device was connected. The file named
80,000 devices of 50,000 users, half of them in upper case, which needs the name index of every shard. Five other devices were revoked by the command, 3 s apart. Each row is one run, and includes those above it.

| Build | Load average | The command ends | The other revocations | Core-seconds of a node |
|---|---|---|---|---|
| The client's loop, against the new nodes | 57 | 29,075 devices in 40 s, then interrupted | 0.4 to 0.5 s | 215 |
| Job; batches of 4,096 groups; each eviction proposed at once | 89 | 98 s | 5.6 to 10.4 s, of three | 500 |
| Batches of 512 groups; evictions [wait for their group's turn](incident-commits.md) | 50 | 54 s | 1.8 to 7.2 s | 305 |
| Reasons for at most 3 s; one node killed | 67 | 38 s | 1.5 to 4.9 s | 260 |
| 64 revocations in a batch instead of 256; no fault | 27 | 30 s | 0.7 to 3.4 s | 225 |

The loads differ, so the last two steps are not separated from the noise. The loop would have taken about 110 s. It delayed other thefts less than the job does, because its 32 calls never filled a queue.

## Wrong guesses

- **A seal does not cost 15 µs a leaf.** With cold rows it took about 50, three quarters of that in one point read of the member. Eight batches of 4,096 then exceeded the 5 s timeout of a call, and were repeated: 260 times in the first run.
  At that cost 7.5 million leaves need 1,100 core-seconds on three replicas, and 23 s on each of 16 shards. That is within the target only with about 20 free cores, so one machine would probably miss it. No run had that many leaves.
- **A revocation costs about 230 µs**, not 60. Two thirds are the scans that delete the user's KeyPackages and catch-up rows.
- **"The theft waits for one batch" holds for each call.** The command makes about ten in sequence, and each asks every account shard whether the administrator is deactivated.
- **Reasons on request were not enough.** For 1.5 million pending leaves they exceeded the command's timeout, and the progress stood still for 24 s.
- **The storing shard first computed the progress.** Its calls to an unavailable shard then used up the timeout of the call to itself. The receiving node now does it.
- **The signature first covered only the resolved keys**, which a gateway had supplied. See [bound-tokens.md](bound-tokens.md).
- A job's seal was first not cut at 1,024 groups.

## Evictions in offline groups

While 900,000 leaves waited for eviction in groups with no member online, their repetition every 8 s took about two cores of each node.
Once the log proposes an eviction, a repetition has no effect. The group shard now reports that for all of a user's groups in it, and the account repeats the same
request after 5 minutes: 12 times an hour instead of 450. The account still lists the user's leaves every 8 s. The CPU time was not measured again.

A backoff by age was rejected. Each repetition proposes at most 8 evictions of a group, so it would have stretched those of a large group from minutes to hours.

## All figures of the two sizes

`korvel admin revoke --file` of 0.4.0 revoked 80,000 devices of 50,000 users with 1.5 million leaves, a fifth of the target's. Three nodes on the shared machine had a
[derived population](../docs/workloads.md#derived-populations) with cold caches and no connected device, so these unchecked runs end at acknowledged. Each column is one run, and the second had batches four times as large.

| Load average 27 to 101 | No fault | One node killed after 3 s | Goal |
|---|---|---|---|
| The job is stored | 1.9 s | 2.6 s | |
| The command ends, with all locked out, sealed and acknowledged | 30 s | 38 s | 60 s, with 7.5 million leaves |
| `korvel admin revoke` of another device meanwhile: median and maximum of 5 | 2.4; 3.4 s | 3.4; 4.9 s | 10 s until done |
| Each node's CPU time and peak memory | 225 s, 3.2 GB | 260 s, 3.8 GB | |
| `approve-recovery --file` for 17,000 users | 1.9 s | 4.5 s | |

`korvel-sim run workloads/incident.toml --derive-population` revokes 5,000 devices with 187,000 leaves, a third of the users without a sibling. Three nodes and a saturated load generator
shared an otherwise idle machine of 32 cores, whose host withheld 424 s of processor time in the second run. No call failed and no promise was broken. `peak-incident.toml` has not been run.

| Three runs of 0.4.0 | First | Second | Third | Goal |
|---|---|---|---|---|
| Sealed and acknowledged | 2.9 s | 4.4 s | 3.5 s | 5 s |
| Done, except in about 3,400 groups with no member online | 22.9 s | **42.9 s** | 20.1 s | 30 s |
| Slowest of three unrelated thefts in 150 groups | 1.1 s | 2.0 s | 0.9 s | 10 s |
| Send in a sealed group: median; maximum | 6.0; 15.8 s | 10.0; 26.4 s | 5.2; 13.5 s | |
| Cores of the nodes; of the load generator, over 60 s | 7.8; 4.9 | 8.9; 6.0 | 7.0; 4.6 | |
