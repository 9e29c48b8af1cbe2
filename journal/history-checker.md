# Checking promises from client histories

## Problem
P1-P7 must be checked from what clients saw, without the server's code. `headline.toml` has about 8 million
deliveries, and `peak.toml` about 270 million on many machines whose clocks differ.

## Options
| Option | Result |
|---|---|
| One entry for each delivery | Not built. At an estimated 18 bytes each, 5 GB for the deliveries of `peak.toml` alone |
| A linearizability search | Not built. Every write returns its sequence, so the order is known and needs no search |
| Each distinct view of a log position once, runs of delivered sequences for each device, and the final log as reference | Chosen. Sequences rise within a run and each is a message of the log, so an equal count proves that none was skipped |

Real-time order is used only within one worker. A record cannot precede the first transmission of itself or of any
earlier record, which bounds its append time from below. That one bound serves P2, early done in P3, and pushes in P6.

Verification runs after the measured phase. Probing at each done would add about 350,000 deliveries for each
3,000-group user in the middle of other measurements. A late probe alone would miss an early done; the bound above
finds it. [Planted bugs](planted-bugs.md) shows what the checker catches.

## What was wrong at first
Both appeared when several stolen devices sent malformed commits to shared groups.

- "A sibling did not decrypt the probe", and different state digests. Another user's stolen device had locked the
  sibling out after its own revocation was done, and the SDK resyncs lazily. Postponed resyncs now finish before the
  probes, for siblings only after done and only in groups with such a commit. In those groups a run does not show
  that the lazy resync would have happened by itself. A refresh made by this step would count as an early done.
- "The stolen state holds no epoch": the SDK had dropped a group's secrets before they were copied. The copy now
  keeps that group's secrets from the end of set-up, so the check stays.

Starting all postponed resyncs at once took 6 to over 25 s for 184 devices, because each needs an epoch of its own.
They now run in sequence within a group.

## Large histories
The checker first read all files once for every 256 MiB, which is quadratic and took 2 minutes for the first gigabyte.
Chunks now carry one of 256 partitions, so each byte is decoded once, partitions are checked in parallel, and leaf keys
are compared across all of them. A history of 6.4 MB, with 163,000 memberships and 1.2 million deliveries, takes 0.63 core-seconds.

## Causes of gaps
P7 first accepted any gap, so an SDK that dropped readable messages and reported a gap would have passed.

| Option | Result |
|---|---|
| The SDK names the cause in its event | Not built: the code under test would excuse itself |
| Any commit of a stolen device excuses a gap until the next join | Tried on a history that had no better record. It would also excuse failing on that device's valid commits |
| The stolen device records which commits it built to be unprocessable, and the log gives the rest | Chosen. A lockout ends at the user's first later join, not at the one that the device chose |

The last run of `audit.toml` before this change had 10,163 messages in gaps: 9,913 encrypted before the reader's join and, by the
second option, 250 after a commit of the reader's own stolen device. We expected restored stores and the stolen device's messages
to need causes of their own, but no run has shown such a gap. We overlooked the SDK that keeps running on the stolen device: the thief's
inner commits make it resync in the inner group, and it then cannot derive its user's leaves. That documented gap was a false violation in two runs.
The first fix excused every gap of a stolen device. The cause now needs the inner resync and a new leaf of that user at the gap.

Three bugs were planted in the SDK, one at a time. No other check reported any of them.

| Planted bug | Workload | Messages without a cause |
|---|---|---|
| Every 50th record from another user is reported as a gap | `random.toml` | 380 |
| Keys of past epochs are deleted at every commit | `random.toml` | 6,065 |
| A device follows its latest join instead of the earliest that it missed | Generated, with malformed commits and hijacked leaves | 4 |

`encrypted_before_join`, `expired_join` and the evicted part of `not_member` were later removed: each excused a real
loss, which the product no longer has.

## Searching every refresh
A leaf's key depends on its group, so no derivation can be shared between groups.

| Option | Result |
|---|---|
| All generations for one leaf of each device | Missed a defect in a tenth of the groups |
| All generations for every leaf | Calculated: 3,000 groups × 6,064 generations × 4 inner leaves, 73 million key derivations for one user |
| The SDK reports the generation of each commit | Not built: a new code path, such as Updates, could omit the report, and a killed sibling loses its last ones |
| A sibling's keys decrypt the generation that the leaf names, which is then tried in every epoch of the stolen device | Chosen: about ten derivations for each leaf. A defect that also names another generation is left to a search of all generations, bounded for each worker |

## Other choices
- **Pushes.** Waiting for a group's head would flag commits that are delivered lazily, so the target is its last message.
  A fixed timeout would flag a slow link, so the 30 s restart whenever any device advances.
- **Pending lists** are read by an administrator, without the siblings' latency. Counting those replies as "heard" would
  have lowered `done_ms` with no change in the product.
- **Clocks of two workers.** With dedicated sibling workers almost every message is sent on another clock than the one that
  heard the seal, so P8 would have tested nothing. A barrier message's receipt time minus its sending time bounds the offset.
- **Portable cryptography.** A commit in a blank tree of 100 members, three alternating runs on a loaded Zen core: 1.8-2.4 ms
  natively, 8.9-10.9 ms without AVX2 and AVX-512, and 11.1-13.6 ms also without ADX and BMI2. The last was tried first,
  and dropped because those two are not vector instructions.
- **What was wrong.** The first run with evictions gave hundreds of false violations of P3. The membership parser knew only
  the proposals attached to a commit, not those that the service had logged before it.
