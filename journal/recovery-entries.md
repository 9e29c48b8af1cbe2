# Recovery entries

## Problem

A [repair](group-repair.md) replaced the leaf of every member whom a revoked device's unverified commit could have desynchronized. That sends about 40 GB for 5,000 members.
An honest leaf update by a laptop whose phone was off was enough. With default settings a run of the peak failed 821,284 calls for that reason, and `repair-storm.toml`
went from 6 to 52 MB/s. `service.max_repaired_members` avoided it by giving up P7 in large groups.

## Options

| Option | Verdict |
|---|---|
| Encrypt the epoch secret, or the masked init secret, to each leaf in doubt | Rejected. One leaf key that is stolen later opens that epoch and all after it. It also takes 410 KB in a group of 5,000 |
| Encrypt the masked init secret to the root's key before the suspect commit | Rejected on paper. Every member has verified that key, so no wrong `external_pub` would matter. But a later theft of a leaf key yields it from the log, so it adds no forward secrecy |
| Refuse a commit whose `external_pub` is wrong | Rejected. Devices of 0.3.0 follow it and send in that epoch |
| Encrypt it to the external key before each suspect commit | Chosen. All victims of one commit share that key, and a synchronized device has deleted it. [Security](../docs/security.md#recovery-entries) states what it costs |

`mls/recovery_test.go` runs 60 seeds with one to three thieves. No member is lost in 470 recoveries. Without repeating entries after a second thief, 12 seeds lose one, and without the check of `external_pub`, 7.

## Where the first design was simplified

| First design | Built | Why |
|---|---|---|
| The refresh carries the entries | The first sender commits them | Listing the keys and the members stays off the revocation's path, and an idle group pays nothing. It costs one commit: 0.7 of 9.1 MB/s in `repair-storm.toml` |
| A capability in the leaf | The group's leader asks the accounts for the versions of their devices, once in a repair | A leaf's capability would be wrong after the link of an old device, and absent for a week after an upgrade. The repair already needed those accounts, for its claims |
| Entries for the init keys of a thief's Welcomes | Those members get a new leaf, as before | It removes three rules: keeping a failed Welcome's seed, refusing one without a path secret, and keeping the init key. The cost is about that of the Welcome itself |
| A phase in which a device follows the tree | An entry is a kind of join, which replays the commits first | The state machine, the gap and the late messages of a Welcome serve unchanged |
| The service stores the epochs of each device's commits | Each epoch's row links to the user's previous commit | Nothing grows, and the links expire with the rows |
| Further commits carry the keys beyond 8,192 | Members who have not updated since the omitted commits get a new leaf | A flood of that many commits already sends more than replacing every leaf |
| Abridge the ciphertexts of parent nodes too | Not built | With half of the members' commits in the tree, a complete commit has 2.3 KB |

## What I got wrong

- **I trusted the committer to cover the due keys**, because it can forge the ciphertexts anyway. But a forged entry is repeated at its sender's revocation only if the table names its key. An accomplice
  could end the repair with an unrelated key, for good. The leader now checks the table, which also removed a version number from the API.
- **A commit with entries must end the earlier epochs for messages.** The message that got `REPAIR_REQUIRED` is sent again unchanged, and a recovered member has no key for it. A Welcome had always implied that.
- **Entries do not always confirm the holder's resync.** Another thief's malformed commit may lie between the first and the resync. They confirm it only if the offender's device made every commit in between.
- **"An earlier table did not work" cannot mean "replace everybody who has committed since".** A device that recovered, and resynced months later for another reason, would have replaced the group. It now concerns 8 epochs.
- **An entry is not in the account's index, as a Welcome is.** A second model, which attacked the result, found five faults. A device that was removed later skipped its entry. The service refused an entry
  from before a restore. The evidence of an eviction lacks `external_pub`, so a wrong one went unnoticed. A table could name future epochs, each of which then invalidated a repair.
  And a recovered device's first message after the retention took the expired commit for one of 0.3.0, and replaced every leaf.
- **A sibling of 0.3.0 verifies no `external_pub`.** With two thieves, the victim's key was then never due. Ignoring such reports would have made every theft among devices of 0.3.0 replace
  the group again. They now exempt only the members who cannot use entries.
- **A member without a recovery key blamed the wrong commit.** It had joined an epoch with a wrong `external_pub`, and repaired after an honest resync against that key. Its entries
  omitted the key that the others held. It now blames the commit that added it, as they do.
- **Catch-up cost more than the repair.** A fetch returned whole commits, 411 KB each on a blank tree. A fetch now abridges those of 8 KiB or more, and so does the push of an external commit.

## Measurements

[The tables below](#bytes-for-each-device-and-by-cause) have the bytes for 5,000 members. They come from a temporary counter in the device, because the thief's own commits hid them in the nodes' totals.
A run with 7,900 connections and a blank tree had to be stopped: each unabridged commit of the thief sends 3.2 GB, the machine was overloaded, and the simulator had received 24 GB. The excess was not traced.

`repair-storm.toml`, one run each with `--derive-population`, on a machine with a load of 100 to 150 on 32 cores:

| | MB/s | Times the control | Delivery p99, s | Slowest revocation, s |
|---|---|---|---|---|
| Control: the stolen devices do not commit | 6.0 | 1 | 0.37 | 0.9 |
| They commit, and no sender repairs | 8.4 | 1.40 | 1.00 | 1.3 |
| Recovery entries | 9.1 | **1.52** | 1.64 | 0.9 |
| The same, and the stolen devices sign the abridged form | 8.2 | 1.37 | 0.90 | |
| Recovery entries, set up through the API, at a load of 85 | 9.9, against 6.2 | 1.60 | 0.25 | 0.6 |

**The goal of 1.3 times the control is missed**, and no repair could meet it: the stolen devices' own commits and fetches exceed it. The 435 repairs add 8%.
Each gateway's push of an abridged external commit and the abridged fetch were not measured alone.

`selective-commit.toml` and `malformed-commit.toml` have no unexplained gap. In the second, 1,188 devices recovered by an entry, one KeyPackage was claimed, and the slowest delivery took 0.16 s.

## Reuse

`internal/group/key_table.go` stores entries by record and recipient, and knows nothing of recovery. A message that is wrapped during a seal could store its table there. It would need a flag of its own in the
stored record, because a commit's `hasKeyTableFlag` is a message's `needsDepositFlag`, and `Group.last_key_table_sequence` would then need to tell the kinds apart.

## Where the bytes go

A later build counts bytes by cause ([figures](#bytes-for-each-device-and-by-cause)). In `repair-storm.toml`, 95 of the 132 MB that devices receive beyond the control are the stolen devices' commits, and 15 are repairs.
With 5,000 members, a blank tree and 7,767 connections, repairs and refreshes sent 11 MB. The other 3,175 MB were 7,767 copies of 409 KB: one commit of the thief, which had no abridged form. The earlier 24 GB
were not reproduced. They equal seven or eight such commits, or repetitions of them.

[Abridged commits](abridged-commits.md#a-thief-who-omits-the-signature) has the fix.

With that fix `repair-storm.toml` still sends 1.5 to 1.6 times its control. The stolen devices make about 1,200 commits, of which only 35 are large enough to need the abridged form.
Requiring it of all would cost the leader a verification for each, and gave 1.37 above. Repairs and larger refreshes add 8%.

In `large-group.toml` the thief makes a second malformed commit at the report, 3 s after its first. The slowest send of one run waited for 5,918 devices in one process to apply both repairs.
In another, the leader held the repair's commit for 3.9 s although no other commit arrived. That did not recur with a log of the scheduler, or in virtual time.

## Bytes for each device and by cause

One run each of a group of 5,000 on real processes, with 471 devices connected, counted the bytes of the records and replies that one of them receives. The totals for 8,000 are calculated.
They omit framing, the refresh, the thief's own commits, which have 411 KB each on a blank tree, and 3 MB that the repairing device downloads after a malformed commit.

| `tree_fill` | After a theft | For 8,000 devices | After a malformed commit | For 8,000 devices |
|---|---|---|---|---|
| 0 | 1.4 KB | 11 MB | 3.9 KB | 32 MB |
| 0.5 | 2.8 KB | 23 MB | 5.9 KB | 47 MB |
| 1 | 2.2 KB | 17 MB | 6.1 KB | 49 MB |

These are single runs on one overloaded machine, with `--derive-population`, and no violation or failed call. The columns are MB to devices.

| Workload | Messages | Commits | Refreshes | Repairs | Catch-up | Result |
|---|---|---|---|---|---|---|
| `repair-storm.toml`: six stolen devices make about 1,200 commits | 159 | 110 | 52 | 15 | 20 | The nodes send **1.5 times** the control's bytes, and 1.6 in another run (goal 1.3). Most of the excess is those commits |
| Its control | 157 | 14 | 36 | 0 | 3 | |
| `large-group.toml`: 10,000 members, 5,918 connections | 222 | 187 | 61 | 67 | 54 | The slowest send took **7.6 s**, and 7.1 in another run (goal 5), across two malformed commits. After one it takes 0.2 to 0.5 s in virtual time (three seeds) |
| The same with 5,000 members, a blank tree, 7,671 connections and no other commits | 201 | 21 | 90 | 24 | 45 | The slowest send took 3.6 s. Three messages from before a seal were in gaps |
