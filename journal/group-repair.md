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
leader, costs a resync and at most one more KeyPackage of each member. `docs/security.md` lists the limits on misuse.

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

## Limits

A member without a usable KeyPackage, and the user whose device made the commit, resync by themselves and lose the messages before that.
A sender that never saw the commit fail, such as a member added during the repair, does not wait.
