# Repair after a malformed commit

## Problem

The service cannot check a confirmation tag, so a stolen device can lock every member out of a group. Each member then
resynced, in an epoch of its own, within 250 ms per member: up to 21 minutes in a group of 5,000. Until its resync a member lost every
message, and an offline member lost them until it returned. A rehearsal on separate machines timed out in verification for that reason
(`multi-machine-runs.md`).

## Options

| Option | Verdict |
|---|---|
| Resync sooner | Measured, because verification forces the remaining resyncs: 65-84 s for 2,000 members. Every restored member processes every later resync, so the work is quadratic |
| Locked-out members report to the service, and a healthy member replaces them | Not built. It needs a list for each group, acts on claims that nobody can verify, and does nothing for offline members. After a wrong confirmation tag no member is healthy |
| The first device to resync replaces the others, with no help from the service | Not built. The others cannot tell its commit from a refresh or from the thief's next commit, so they do not know whether to wait |
| The leader leases the repair to one locked-out device, which resyncs and replaces every unchanged leaf | Chosen |

The device acts only on a commit that it has itself failed to process, so there is no claim to falsify. It finds the users by comparing
the tree before that commit with the current one, so the service stores nothing. The lease only avoids duplicate work: losing it, as at a change of
leader, costs a resync and at most one more KeyPackage of each member. `docs/repair.md` lists the limits on misuse.

The comparison of trees has since been deleted; see "Senders that never saw the commit".

## Measurements

`workloads/malformed-commit.toml`, with 2,000 members as in the file and with 5,000. Three nodes, the simulator and two siblings share 5 cores of a busy
machine. Seeds 11, 12 and 13. The first two rows were run alternately; the old build is d69aec8. In seeds 11 and 13 with 2,000 members, the repair
ran twice, because the thief sent a second malformed commit at the report.

| Members (online devices) | Version | Revocation done, ms | Slowest call, s | Every online device reads again, s | Messages lost |
|---|---|---|---|---|---|
| 2,000 (1,200) | One resync each | 193, 188, 184 | 0.9, 0.4, 0.5 | 65, 84, 68, when forced from second 25 on | 73%, 65% and 72% of the run's deliveries |
| 2,000 | Repair, 6a370b7 | 206, 199, 284 | 0.7, 1.2, 0.9 | 0.8, 1.4, 1.0 | 30, 0 and 42 deliveries |
| 5,000 (3,000) | Repair, 6a370b7 | 300, 385, 184 | 4.6, 2.8, 2.8 | 4.8, 2.9, 3.1 | 0, 84 and 0 deliveries |
| 2,000 | Repair, e3f930f | 230, 198, 305 | 0.8, 1.5, 1.3 | 0.8, 1.6, 1.2 | None |
| 5,000 | Repair, e3f930f | 253, 209, 142 | 4.2, 5.9, 5.4 | 5.8, 5.8, 6.2 | None |

With a repair, the time until every device reads is the run's slowest delivery. It omits devices that lost messages: at 6a370b7 the devices of
the thief's own user, whose leaf is not replaced, still waited up to 1 ms per member. e3f930f limits that to 500 ms. In three alternating runs with 5,000 members, it changed the
slowest delivery from 5.2, 7.0 and 4.7 s to 6.0, 5.7 and 5.2 s, the slowest call from 4.8, 4.2 and 4.3 s to 6.2, 6.0 and 4.4 s, and the lost
deliveries from 54, 12 and 0 to none. The old build was not run with 5,000 members.

A sender used to resync at once, but almost nobody could read its message. It now waits for the repair, which is slower for the sender and loses nothing.

A repair of 5,000 members took 4,998 claims, 840-1,500 lease requests, 2 commits and one `get_join` for each online device. Simulated devices
share one download of the tree. Separate devices each download it, as they did after a resync.

Four stolen devices, a kill and a partition among 1,500 users, with groups of up to 1,400, gave a slowest delivery of 1.6 and 1.7 s in two runs.
With twice the traffic and online devices and 18 revocations, the 5 cores were saturated and it was 45 and 23 s. In the second of those runs the
slowest repair ended within 10 s; the first has no trace.

## What the first design missed

- **A device with a wrong clock** fails to process valid Adds, and would have replaced the whole group each time. Only a check that needs
  a group secret now starts a repair, and not in a commit that changes the user's own leaf, which only siblings can check.
- **A valid commit with a corrupt Welcome** locks out everyone whom it replaces. That starts a repair too. But a defective KeyPackage fails the same way,
  and two such users would replace each other without end, so a device that has repaired a group does not do so again for a Welcome until it restarts.
- **One invalid KeyPackage** would have failed every member's repair. The device now halves the list.
- **A replaced member got `EventRemoved`**, on which an application might delete the conversation. It now gets only `EventJoined`.
- **A leaf that was replaced by the same last-resort KeyPackage looks unchanged.** After a lease had expired under load, the second holder replaced such leaves again.
  A holder that another device has restored now stops.

## Senders that passed a slow repair

One run of the fault test lost 6,227 deliveries, nearly all of 115 messages in two hot groups. The cause was not traced. By reading, a device could send
after it had waited 20 s and resynced, after a sibling's resync, or after five rounds of claims had timed out. A test reproduced the loss after a resync.
The device now stores the epoch. Its next `Send` asks which members have not joined since, and waits for their replacement or makes it.
That costs one round trip, and a download of the old tree if the list is not empty. The service cannot enforce the wait, because it cannot verify the defect.

## Senders that never saw the commit

Only a device that had failed to process the commit waited. A sibling behind a hijacked leaf, a recovered device and a returning evicted user
join by external commit, which works whatever came before. They sent at once, and so did the devices they linked and the users they added.
`repair_completion_test.go` reproduces each loss.

| Option | Verdict |
|---|---|
| Repair after every external commit | Not built. Each return from an eviction would replace up to 5,000 leaves, and a refresh by resync must stay one commit |
| Suspect only the commits of revoked devices | Not built. It misses a theft that is not yet reported |
| Take any later message or commit of another user as proof | Not built. Two users who have both resynced would vouch for each other |
| Members acknowledge each external commit | Not built. A revocation by resync would cause several writes in each of 3,000 groups |
| A commit says whether its sender has any doubt. The first `Send` waits for one that has none, which the service invites, and otherwise repairs | Chosen. It costs two numbers in an epoch's row and nothing on the path of a message or refresh. A needless repair happens mainly where no other member is connected, so in small groups |

The repair also ended too early: on `EXPIRED` or `NOT_FOUND` for the old tree, after a refused leaf, and without the users whom the malformed commit added or
the thief's own. It now ends only when the service lists no member without a later join. That deleted the download of the old tree, at the
cost of also replacing members who have committed since. Those who cannot be replaced are evicted, as in a rebuild, and read from escrow.

The checker now excuses such a gap only for a stolen device's message. `siblings.toml` then had none in 3.6 million observations of P7.

`malformed-commit.toml` with that checker, run alternately with its seed and 4 cores for each process on a busy machine:

| | Violations of P7 | Revocation done, ms | Slowest acknowledgement, ms |
|---|---|---|---|
| Before | 3, 0, 0 | 148, 159, 330 | 621, 446, 958 |
| After | 0, 0, 0 | 130, 199, 167 | 250, 650, 368; 3,245 in an earlier run with a saturated generator |

I first let only the SDK confirm. The interoperability test then failed: a sender replaced the leaves of OpenMLS and ts-mls although both had committed.
The service now infers the flag for another implementation, from whether that user's own join is confirmed.

## A confirmation that loses

A confirmation was first sent as an invited commit, like a tree fill. The service refuses those while any other commit waits, so in a busy group the
sender waited for 5 s and then replaced every leaf. Without that flag it still made only one attempt. It is now an ordinary commit, which gets a turn
after a conflict. `TestConfirmationIsRepeatedAfterAConflict` fails with either fault.

## Commits that only some members can follow

A commit that the sender can follow raises no doubt, although its ciphertexts or Welcome entries for others may be wrong. A sibling of the committer
decrypts none of them. Offline members then lost every message until they returned, even after the theft was reported.

| Option | Verdict |
|---|---|
| Confirm every sibling's commit | Not built. It causes a commit for each commit, and proves only one more ciphertext |
| Members keep commit secrets for a desynchronized leaf | Not built. It weakens post-compromise security and needs one of them online |
| Derive the HPKE randomness, so that siblings can encrypt again and compare | Rejected at first: each sibling pays for each commit as its sender does, and an offline sibling verifies nothing. [Added later](#verification-by-siblings) |
| Suspect only commits after a stated time of the theft | Not built. A report has no such time, and a wrong one loses messages |
| After a revocation, repair for the members who have not committed or joined since that device's last commit | Chosen |

A commit now also rewrites its sender's member row, which a refresh and a seal read anyway. The price is a needless repair wherever the device had committed honestly, for the
members who have not updated their leaf since. A Welcome is tracked apart from a path, or each invitation would put the whole group in doubt.

A refresh can precede the seal, which names the surviving devices. All the user's other devices then count as revoked. A thief can also leave the group, so
the seal is repeated for former groups.

`selective-commit.toml` has 32 messages in unexplained gaps without the repair, and none with it. Both runs have 8 from before the seals.

The price, with `malformed-commit.toml` (2,000 members), the action `commit` and 20 s. Seeds 1 to 3 were run alternately, with 4 cores for each process on a busy machine:

| | Revocation done, ms | Slowest acknowledgement, ms | Slowest delivery, ms |
|---|---|---|---|
| Without the repair | 289, 243, 221 | 222, 158, 82 | 192, 232, 120 |
| With it | 221, 229, 271 | 717, 937, 1,684 | 1,903, 3,218, 7,944 |

One process follows the Welcomes of all 1,200 online devices there. How much of the delivery time that causes was not measured.

## The cost of honest commits

Every device updates its leaves and answers invitations, so a revoked device has usually committed in most of its groups, and nearly all these repairs are needless.
`shared_revocations` has no misbehaving device. Its 140 revocations still caused 10 repairs of over 100 leaves in the two groups of 230, because the revoked devices had committed
updates or colleagues' Replacements. A repair excuses every earlier commit, which limits that rate.

The first `Send` after a revocation, with offline members and a round trip of 1 s in virtual time (`TestFirstSendAfterARevocationTakesFewRoundTrips`):

| Members to replace | The device has not committed | It has: before | After |
|---|---|---|---|
| 8 | 1 round trip | 10 | 8 |
| 200 | | 12 | 11 |

One of them reserves a generation, and slow start accounts for the difference between the rows. The repair of 200 uploads 135 KB, and each replaced device then needs a tree of 81 KB.
By calculation, one repair of 5,000 members uploads 3.4 MB and makes each of their devices download the commit and a tree of 2 MB.

| Change | Gain |
|---|---|
| One request lists the users and takes or releases the lease | The table above |
| A member whose Update was committed counts as having followed | In a busy group such leaves changed between the claim and the commit, so repairs took two or three rounds. Those members also keep their state |
| The leader ends a repair that would list nobody | Two of three round trips in a group of two, or after a later repair |

None of these removes the repair. These would, and are not built:

| Option | Assessment |
|---|---|
| Encrypt the current epoch's secret to the leaf key of each member in doubt, and store it for those who ask | The most promising. About 82 bytes for each member, once, with no commit, KeyPackage or download. The refresh has blanked the thief's path, so such a member could follow later commits. It needs a new way to join, and an analysis of forward secrecy |
| Each account records until when a device has applied all its groups, and a claim is skipped after that | Spares everybody who has been online since the commit. It needs the request for each member that a claim needs |
| Ignore commits that are older than the retention period | Loses nothing, but devices update their leaves each week |
| Always invite the same member | It would hide the cost in the workloads, whose devices make no weekly updates |

## A limit on the repaired groups

By calculation, and before siblings verified commits, the repairs after the thefts of `peak.toml` would have sent about 1 TB ([peak.md](peak.md)). `service.max_repaired_members` omits them above a size, and with them
the protection of that group's offline members against a selective commit. It is off by default. The checker has no excuse for it.
It stayed while an unverified commit cost the whole repair. [Recovery entries](recovery-entries.md) have replaced both.

## Verification by siblings

| Option | Verdict |
|---|---|
| Exempt each member whose device states that it has followed the commit | Not built. At peak 16% of the users have no connected device, by calculation. So most groups would keep a repair with all its round trips, after a poll of every device |
| Encrypt the init secret to the leaves in doubt | Rejected. It weakens forward secrecy |
| Derive the ephemeral keys from the path secret, so that any member can verify | Not built. A member knows only the secrets above it, and would encrypt to half the group for every commit |
| Derive them from the operation secret. The sibling states at the revocation what it has verified | Not built. It adds about 70 KB for 3,000 groups to the critical path, and needs a sibling online then |
| The same, but each sibling reports as it follows the commit | Chosen. It costs each sibling one encryption of the path, one request and one write for each commit of its user |
| Track the epochs of a device's Welcomes, not only the latest | Chosen too, or committing one Replacement would put every earlier joiner in doubt. The members of a derived population join by no Welcome, so the runs below say little about it. A test does |

A device reports a range, which starts again after any epoch that it has not followed or verified. The service knows only each device's first and latest commit, so it doubts
everything before that range if the first commit is there.

Equal ciphertexts are not enough. The SDK ignores the membership tag of an abridgeable commit and other implementations do not, a member may lack a pre-shared key,
and a resync can encapsulate to a wrong `external_pub`. The sibling checks all three. A review also found an older fault: a member's commit without a path counted as proof
that its Welcome was right, although a Welcome without a path secret fails only later.

In virtual time, with both versions running at once on seeds 1 to 3, or 1 to 6 for `shared_thefts`:

| | Before | After |
|---|---|---|
| `large_groups`: leaves replaced | 1,899; 1,934; 2,014 | 5; 7; 4 |
| All bytes sent, MB | 5,184; 5,563; 5,676 | 791; 782; 735 |
| Slowest call, s | 1.14; 1.30; 0.46 | 0.59; 0.80; 0.46 |
| An earlier pair: leaves; MB | 1,016-2,001; 3,204-5,687 | 3-5; 755-805 |
| First `Send` among 1,000 offline members, round trips | 13 | 1, or 13 if the sibling was offline |
| `shared_revocations`: leaves replaced | 1,630; 2,156; 1,680 | 34; 39; 34 |
| Commits of repairs | 17; 16; 20 | **31; 29; 30** |
| Slowest call, s | 2.17; 1.93; 1.92 | 1.30; 1.88; 1.25 |
| Failed updates at 0.3 s; failed sends at 1 s (a draft, run afterwards) | 444-493; 44-57 | 468-486; 44-57 |
| `shared_thefts`: slowest call at 50 ms, s | 4.8-6.0 | 5.0-6.8 |
| At 0.3 s | 9.8-26.2 | 8.5-15.1; 19.4 in a draft |
| At 1 s | 28-48 | 18-60 |

**The repairs were not why sends time out in these scenarios.** I had expected that. At 1 s, `shared_revocations` now runs no repair and fails as many sends, because a seal comes
every half round trip. The commits of `shared_thefts` are malformed, so it needs its repairs.

Small repairs became more frequent. Nearly each replaces one leaf, by inference that of a user whose Replacement the revoked device had committed. A repair of the whole group used to
excuse those Welcomes. Real devices update such a leaf soon, and simulated ones do not. A sibling could verify a Replacement's Welcome too, since it is in the record. That is not built.

### The cost for a revocation

`headline.toml` with 15% of its traffic and only its large users, with all processes on 6 saturated cores. Three alternating pairs each; the medians of each run, in seconds:

| | Done | Last group usable |
|---|---|---|
| Before, siblings of 4 cores | 2.76; 2.88; 2.51 | 4.45; 4.05; 3.98 |
| Siblings verify every commit | 2.84; 3.07; 3.22 | **6.10; 6.62; 6.63** |
| Before, siblings of 1 core | 2.96; 3.11; 2.80 | 5.89; 5.29; 4.95 |
| They skip the commits on a stale leaf (chosen) | 2.70; 3.15; 2.95 | 4.95; 5.56; 5.77 |

In the first version the second sibling repeated the reporter's work in 2,500 groups.

### Planted defects

`selective-commit.toml` has no unexplained gap in three seeds. If the sibling does not compare the ciphertexts, the checker finds 32, 49 and 47, and two tests fail.
Tests also fail if a range continues over an omitted epoch, if commits before the range are exempt, if the verifier does not inherit the commits, if a verified path exempts a Welcome,
or if a Welcome ends a range.
