# An independent check of the promises of 0.4.0

The simulator's checker was written with the product, and can share its blind spots. A second program was therefore written from the documents, by a model that had written none of the product
and did not read `internal/sim/check`. It imports only public packages, runs the real `korvel` program, and is not part of this repository.

In 16 runs it found no lost, forked, reordered or leaked message, and no revoked device with access. It found one wrong report of a command. Three runs that were starved of CPU time had timeouts, and two of them exceeded 60 s.

## Method

- **Cluster.** Three data nodes (five replicas for seeds 104 and 116), two gateways and MinIO, as processes on one machine, with default settings and the development issuer. Proxies carry the links to peers and to the archive.
- **Traffic.** 43 users with about 105 devices in 112 groups of 2 to 43 members. For 70 to 160 s, each second has 50 messages and 6 commits on average, with a Zipf distribution over the groups.
  Devices crash, go offline for up to 26 s, are linked, and return to earlier copies of their stores. One member of every group stays offline until the end.
- **Thefts.** About one every 5 s. The thief sends and commits, and half of the thieves add an accomplice and remove a colleague, which the help desk then undoes. Until the run ends, the stolen key is tried on every node.
  The report comes from a sibling, which may crash, from the help desk, an operator or a job, during a link, or with no sibling online or left. A colleague claims a KeyPackage before it and commits that afterwards.
- **Faults.** Two concurrent sequences kill, pause, cut off, reboot, empty and roll back data nodes, alone, as a majority or all at once, and kill, pause and cut off gateways and the archive.
  Each run loses data once or twice and then runs `korvel recover`: it loses every node or a majority of the disks, rolls back all volumes, or returns to a directory backup. Some recoveries are killed, with a node, and repeated.
- **Checker.** It reads only the record of calls, transmissions, events, statuses, logs and stolen stores. It replays each log's commits to learn the members and their revocation counts, on lost branches too.
  It gives each stolen store every later record. All processes share one clock, so a record's time is compared with the time at which a client first saw a stage of a revocation.

The runs had 347 faults, 25 recoveries of the cluster, 700 stolen devices, 88 recovered accounts, 94,169 messages and 50,049 commits.
1,734 messages were wrapped, and 24,880 deliveries came from escrow. As controls, stolen keys decrypted earlier messages 38,863 times, and nodes answered them 47,755 times before the enforcement.
The restores of stores, two kinds of theft, and all losses but that of every node were added after the first runs.

## Promises

P1 to P9 are those of [Architecture](../docs/architecture.md#promises). A comparison is one assertion about one record, event or call.

| Source | Promise | Comparisons | Result |
|---|---|---|---|
| P1, P7 | An acknowledged write is in the final log, except in the 5 s before a loss of data or since a restored backup | 440,934 | Held |
| P1, P5 | All reads return one log, and all devices have the same content and epoch secrets at each sequence | 4,035,410 | Held |
| P2 | After the enforcement no earlier KeyPackage is handed out or accepted | 32,019 | Held |
| P3 | With a sibling online a revocation is done in 60 s, and each is done in the end | 1,045 | 13 were late |
| P3 | Stolen keys follow no refresh and decrypt no later epoch | 209,356 | Held |
| P3 | `done` is reported only when no leaf is stale | 314,912 | Held |
| P4 | Each commit follows the epoch before it, and a user has one leaf, whose revocation count never falls | 525,754 | Held |
| P4 | No device reserves or uses a generation twice | 687,935 | Held |
| P4 | Siblings end with equal digests, and with the groups and epochs of the logs | 245,660 | Held |
| P5 | Without a quorum no write is acknowledged | 14,227 | Held |
| P6 | After the enforcement no node answers or pushes to the device | 896,200 | Held |
| P7 | Each device of a member or evicted user gets each stored message since its activation. No gap is excused | 2,108,873 | Held |
| P7 | It gets a message once and in order, also across crashes | 2,587,399 | Held |
| P8 | A sealed group stores no message that the stolen keys decrypt | 2,037,868 | Held |
| P9 | Acknowledged revocations and removals survive a recovery, and devices report lost messages | 197,754 | Held |
| [API](../docs/api.md) | Reads and sends are linearizable, and only members read | 2,895,519 | Held |
| [API](../docs/api.md#errors) | A success has its effect, and a final refusal has none | 2,667,943 | Held |
| [SDK](../docs/sdk.md) | One key logs one message, a connected device needs no `Sync`, an evicted user rejoins, and siblings hear once of each link and revocation | 2,779,376 | Held |
| [Help desk](../docs/help-desk.md) | No stage turns false without a restore, a recovery after a theft needs approval, and the account and its audit log have every device | 221,018 | Held |
| [Undo](../docs/undo.md) | An undone user neither reads nor sends, and the list of sent messages is complete | 13,049 | Held |
| SDK, operations | Calls succeed within 90 s, siblings keep running, and the cluster heals unaided | 143,748 | Failed in 4 runs |

Not checked:

- **Scale.** Peak traffic, 3,000 groups for one user, groups of 5,000, and more than one machine. The result for 60 s holds only for this small population.
- **Long periods.** Segments, retention, quotas, the eviction after 10 minutes, and a week offline.
- **Stolen keys against wrapped messages and deposits.** Their encodings are internal. The thief also makes no malformed commit.
- **Other faults.** Lost unsynced writes, damaged files, full disks, wrong clocks, a lost archive, and a loss of all nodes during an outage of the archive, apart from the case below.
- **Other functions.** Deactivation, erasure, reviews, organizations, real providers, key rotation, upgrades, wakes, the console, the SQLite store, the browser and mobile packages, and limits on input.

## Runs

The machine has 32 cores and was heavily oversubscribed, so the times are no measurements of the product. They omit the periods in which an injected fault left no quorum or no archive.

| Seed | Commit | Load average | Loss of data | Stolen devices | Report to done with a sibling: count; median; maximum, s | Violations |
|---|---|---|---|---|---|---|
| 101 | 17c1af84 | 177 | Every node | 45 | 21; 1.6; 11.6 | None |
| 103 | 68800aec | 337 | Volumes | 44 | 15; 1.8; 4.9 | None |
| 104 | 111e8578 | 577 | Every node | 45 | 25; 15.3; 150.3 | 7 over 60 s, 2,736 failed calls |
| 104 | 68800aec | 337 | Every node | 49 | 25; 1.4; 9.3 | None |
| 106 | 111e8578 | 364 | Majority | 49 | 23; 4.3; 20.7 | None |
| 107 | 2101c127 | 438 | Backup, every node | 45 | 26; 2.6; 13.5 | 2 commands hang |
| 109 | 2101c127 | 357 | Every node twice | 37 | 18; 23.8; 49.2 | 571 failed calls |
| 109 | 9208acec | 208 | Every node twice | 46 | 19; 2.7; 5.6 | None |
| 111 | 2101c127 | 213 | Majority, every node | 49 | 27; 2.5; 7.2 | None |
| 113 | 2101c127 | 204 | Volumes, every node | 50 | 24; 2.6; 18.6 | None |
| 115 | 2101c127 | 143 | Every node twice | 47 | 21; 0.7; 4.5 | None |
| 116 | 2101c127 | 137 | Majority | 20 | 12; 0.5; 6.8 | None |
| 117 | 2101c127 | 404 | Backup, every node | 47 | 22; 39.0; 74.4 | 6 over 60 s, 415 failed calls |
| 117 | 9208acec | 208 | Backup, every node | 39 | 19; 1.5; 10.1 | None |
| 122 | 3249f348 | 157 | Backup | 40 | 24; 1.3; 15.0 | None |
| 129 | 3249f348 | 153 | Every node twice | 48 | 24; 2.2; 9.3 | None |

**The slow runs.** In the first runs of seeds 104, 109 and 117, each recovery ended 26 to 96 s after the loss, and the cluster stayed slow afterwards. With seed 104, shards kept losing their leaders for two minutes.
The recording process carries all peer links, and in the two runs that measured it, it got no CPU time for 12 s in all. The second runs of those seeds had a higher CPU priority and no violation. A seed fixes the faults' order but not their timing.
Starvation is the likely cause, but these runs do not exclude that a recovery under overload is slow by itself.

**The wrong report.** A waiting `korvel admin revoke --operator-config` refused the recovered cluster's nodes until its timeout, on 2101c127. In a separate test the recovery had lost that unacknowledged revocation,
and the command still printed `locked out, unacknowledged` and exited with 5. The same command with a token reported the loss and exited with 6.

Without a return to a backup, the oldest acknowledged write that a recovery lost was 2.3 s old, and at most 1.4 s outside the slow runs.

## Planted defects

Seven defects were built into a copy of f3a7bf7a, in four runs. The first, at a load average of 577, also had 138 failed calls.

| Defect | Violations |
|---|---|
| A group accepts messages while it is sealed | 968 of P8 |
| An account reports `done` with one group pending | 1 of P3 |
| The inbox drops one message on some devices | 50 of P7 |
| The inbox occasionally exchanges two events | 38 of P7 |
| A revocation voids no KeyPackage | 58 of P2 |
| A gateway ignores the revocations in its lease | 114 of P6 |
| A recovery repeats no removal | None at first; then 1 and 13 of P9 |

The checker missed the last one, because it looked only for messages that reach a removed user. Devices repeat the removals that they have seen before they send, so none did.
It now also refuses a commit by such a user, or a new leaf for one. All records were checked again with that rule.

## Wrong guesses of the checker

- It took operation generations to be unique in an account. Each inner leaf has its own.
- It took two equal commits for copies of one request, and so saw a conflict for an applied commit. Two Adds of a last-resort KeyPackage have equal bytes, so it now compares their Welcomes too.
- It expected each read to reach the head. A rebuild can evict the offline reader, whose view then ends at that commit.
- It counted commits after its own last read as lost.
- It counted documented outcomes as failed calls: `ErrOutcomeUnknown` for a send across a restore, calls on a closed or disconnected device, and exit code 6 while a shard is unavailable.
