# Revocation status and the join protocol

## Status from histograms

A revocation in 3,000 groups causes 3,000 reports, and each may complete it. The account row therefore counts its
leaves and open intents by revocation count, and I6 is evaluated from those two histograms. Only the list of pending
groups scans the index.

`go test ./internal/account -bench Status`, store in memory, range of three runs on a loaded AMD EPYC:

| Groups | One report, status included | One scan of the index |
|---|---|---|
| 150 | 10-13 µs | 92-100 µs |
| 3,000 | 14-16 µs | 1.9-2.2 ms |
| 30,000 | 12-13 µs | 20-25 ms |

A scan per report would cost about 6 s of the apply loop for 3,000 groups.

## Exhaustive interleavings

`interleaving_test.go` searches every state of a real account store and a real group store. No message ever leaves the
network, which covers every delay, reordering and duplication. Commits are built without cryptography and the leaders'
calls are modelled, so admission and the services are outside the search. In each state it checks that no stale leaf
enters after the acknowledgement, that each stale leaf is listed as pending, that no single-use KeyPackage is used twice,
and that a reliable network would make the index equal to the groups' rows.

| Scenarios | States | Transitions | Violations |
|---|---|---|---|
| The eight default ones, 3 to 5 client actions | 6,989 | 73,674 | 0 |
| The three of `-large-interleavings`, 6 actions | 191,897 | 2,781,157 | 0 |

As a control, a `ResolveJoin` that fences nothing is caught.

## A KeyPackage after a lost epoch

A commit that loses its epoch is rebuilt with the same KeyPackages, often before its first intents are closed.

- Refusing the package is safe, but a 5,000-member Add would claim everything again after each lost race.
- Allowing any second attempt in the same group is unsafe: add, remove and add again can all precede the first report.
- Built: attempts of one epoch share a package, since only one can win. For another epoch or group the leader first
  resolves the open attempt. The package is free again only if the user's membership is unchanged.

## Found by reasoning about the thief

- **A reused `epoch_id`.** The service cannot check that an ID is derived honestly. A thief who names an old one would restart
  its generation counters. Certified IDs are kept for good, at one key per inner commit.
- **An undecryptable inner commit.** The siblings must resync before they can remove the thief, but an external commit cannot
  remove another leaf, so I1 forbids its credential. Such a resync is accepted without one.
- **Starving a recovery.** A compare-and-set on the credential epoch loses to a thief who commits continuously. A recovery skips
  65,536 credential epochs and needs only to be higher.
- **Filling the log.** The first version made a returning sibling download up to 64 MB of the thief's records before it saw the
  revocation: 10 s at 50 Mbit/s. A second model found this in review. An update now carries at most 1 MiB of each kind from revoked devices.

## Expiry must not trust the clock

The first version deleted a used KeyPackage's row at its expiry and relied on the lifetime check to refuse a replayed upload. A second
model's test broke that: a clock jumps forward, the row is deleted, the clock is corrected, and the replay returns a used package to the
pool. The account now stores the highest expiry that it has deleted and refuses packages at or below it. Such a jump still empties the
pool, so the current last-resort package is exempt from deletion.
