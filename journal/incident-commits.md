# One commit for each group in a mass incident

## Problem

A [job](revocation-jobs.md) records and seals thousands of devices in seconds. The groups then treated each leaf as a theft of its own. Each offer started an
invitation at once, so late uploads took further epochs. Each eviction was a log entry that made every online member commit by its own timer. Nothing
bounded the groups in progress, so timeouts fired under load and added commits, and another theft queued behind all of it.

## Roofline

The counts come from the plans of the two workloads. The unit costs are those of [recall](recall.md), and the results are calculated.

| | `incident.toml` | `peak-incident.toml` |
|---|---|---|
| Groups with an online member; without | 47,288; 3,412 | 1,142,178; 25,218 |
| Leaves to replace; to evict | 125,173; 58,203 | 5.0; 2.4 million |
| Commits that online devices receive | 327,534 | 19.5 million |
| Replacements; evictions inside those | 3.7; 1.8 million | 1.47; 0.73 billion |
| Service: 0.15 ms for a commit, 0.1 ms for a Replacement's signatures, 0.02 ms to sign an eviction, and 9 row accesses of 0.015 ms for a leaf | 46 core-seconds | 1,700 core-seconds: 24 s of 72 cores |
| Bytes to devices, at 800 for a Replacement and 150 for an eviction | 3.2 GB | 1.3 TB: 10 MB for each device, or 4.3 GB/s for five minutes |

So the service's processors allow the target with a wide margin. The large term is the delivery: every member reads every Replacement of its groups, which is quadratic
in a group's size. Done does not wait for it, except that a committer must be current. A simulator pays for all the receivers.

## Design

- **A backlog for each shard** holds a job's offers. A group is due when each stale leaf has an offer and the shard has had no seal for 0.5 s. It waits 5 s for a missing
  upload and 20 s in all. A waiting sender ends the collection. The accounts repeat the offers, so a new leader needs no stored state, and `Apply` is unchanged.
- **An eviction is an offer.** The leader signs its Remove proposal into the invitation, and the commit's record carries it like a held Update, which the SDK of 0.3.0 already
  reads. If no invited member commits it, it enters the log as before.
- **A node has 512 slots**, and a group takes one, and one more for every four stale leaves, up to 128. Other revocations take none, and a reporter's refresh may overtake a job's invitation once.

One log entry for a whole batch of seals was not built. In the profile, applying the seals costs 27 µs for each leaf and replica, nearly all of it reads of member rows, which one entry would not save.

## What each change gained

`TestIncidentTakesAboutOneCommitForEachGroup` has 73 devices. The large group has 5,000 members, of whom 2,500 are in the job. Both ran in virtual time, once for each row.

| Change | Case | Before | After |
|---|---|---|---|
| Backlog, evictions in the invitation, slots | 73 devices | 11.4 s, 151 commits in 106 groups | 5.5 s, 110 commits |
| Read the count of stale leaves again after a refresh | 73 devices | 5.5 s | 1.15 s, 107 commits |
| A longer term for many offers, and at most 8 siblings are told | Large group | 7.5 s, 1,027 lost commits | 12.9 s, 71 lost |
| Deliver invitations of over 64 KB | Large group | 12.9 s | 2.0 s, 9 lost |

`incident.toml` ran on 32 otherwise idle cores, alternately without and with these changes and the overtaking. Every run was checked, and no call failed.
The host withheld 111, 178 and 5 s of processor time from the runs before, and 25, 424 and 1 s from those after.

| | Before | After |
|---|---|---|
| Sealed, s | 6.1, 4.6, 3.7 | 2.9, 4.4, 3.5 |
| Done, s | 54.4, 41.8, 33.4 | 22.9, 42.9, 20.1 |
| Commits in 47,500 groups | 57,695, 60,715, 58,794 | 48,162, 48,504, 48,057 |
| Slowest unrelated theft, s | 9.5, 3.4, 3.5 | 1.1, 2.0, 0.9 |
| Median send in a sealed group, s | 30.4, 23.1, 20.4 | 6.0, 10.0, 5.2 |
| The nodes' core-seconds in the measured minute | 719, 605, 560 | 468, 535, 422 |

The overtaking was not timed by itself. In virtual time, five thefts of 150 groups without a job took a median of 213 ms before and 168 after when a sibling reported, and 322 ms
both times when an administrator did. The later build also had unrelated changes, so this shows only that a single theft is not slower.

## What bounds it

With computation free, in virtual time, a quarter of the workload is done in 3.0 s. On real processors, the simulator's worker used about 180 core-seconds from the seal until done, on the
nodes' machine. Its devices share one queue, in which invited commits go first, so that queue is probably also what the sealed sends wait for. That was not separated.

A profile of the nodes over the first 25 s had 172 core-seconds with the ordinary traffic, or 0.9 ms for each leaf, against the floor's 0.25. Point reads of Pebble took 40, garbage collection 11 and
validating commits 10. At that cost the target needs 7,000 core-seconds, or 23 cores for five minutes, without the gateways' 1.3 TB. Nine nodes' slots last for it
while an invited commit takes under about 0.5 s (calculated).

The accounts repeated the evictions of offline groups every 8 s for as long as those stayed offline. That was [fixed later](revocation-jobs.md#evictions-in-offline-groups).

## Wrong guesses

- **"The invited member needs more time."** In the large group, no invited commit came within the term, so the term was lengthened, and the run became slower. The history had no
  attempt at all. The gateway had moved every invitation of over 64 KB to its backlog, which keeps only ranges of the log. A recall with over about 80 stale leaves in a group had the same defect.
- **Ten groups never finished.** They were offline, but a stream still had their topics, and the job counted them as online. The leader now asks the gateways.
- **The worker's 20 GB** were mostly garbage below its memory goal. A heap profile of a quarter of the workload showed no large live structure of the devices.
- **A shared machine measures the simulator.** At a load average of 160 to 230 the worker got 2.5 to 4 cores, and had 300,000 queued computations. Done took 30 s to within 200 leaves, and 46 s in all.
  Its last groups were those whose invitations had timed out, so that a member's background commit had to evict.
