# Can the checker fail?

A run without violations means something only if a faulty system produces them. Each bug below was
planted alone in a scratch copy, by a model that wrote neither the server nor `internal/sim/check`,
but did write the stolen-device model. Unless a row says otherwise, the run was
`korvel-sim run workloads/random.toml --seed 1`. Each workload was also run with seed 1 and no bug,
and showed no violation.

## Caught at once

| Planted bug | Violations | Example, abridged |
|---|---|---|
| Raft commits on the leader's own acknowledgement | P1, P3, P4, P7 | a commit acknowledged at sequence 16 is not in the final log |
| A commit that lost its epoch is acknowledged | P1, P3, P4 | two commits were accepted for epoch 6 |
| Revocation does not void KeyPackages | P2 | a stale KeyPackage was handed out 1010 µs after the acknowledgement |
| `PrepareJoin` accepts a stale KeyPackage | P2, P3 | a stale leaf entered a group after the acknowledgement |
| Done is reported with one group left | P3, for 1 of 8 users | done was reported before the refresh |
| Consecutive reservations overlap by one | P4 | operation generation 3 occurs twice |
| The SDK repeats every 16th generation | P4 | operation generation 0 occurs twice |
| A duplicate generation ID is accepted | P4 | a message has the generation ID of another accepted message |
| A gateway keeps a revoked device's session | P6 | a fetch sent after the acknowledgement was served |
| A revoked device can authenticate again | P6 | an authentication after the acknowledgement was served |
| A retried message is not recognised | P5, P7 | one message is at sequences 9 and 7 |
| The SDK drops 2% of messages | P3, P7 | received 4 of 5 messages, and no gap |
| The SDK delivers 2% of messages twice | P7 | received sequence 7 after 7 |
| An unknown outcome is answered as a final refusal (run with three pauses of `hot_group_quorum`) | P5, P7 | refused with WRONG_EPOCH but applied |

## Missed at first

| Planted bug | Why it was missed | Change | Result |
|---|---|---|---|
| The refresh derives its keys from the old derivation epoch but names the new one | The stolen-device model believed the leaf's `epoch_id`. | It tries its operation secrets on one refresh. | P3, for 8 of 8 users |
| The new derivation epoch is sealed under the inner epoch before the Remove | The model decrypted the transfer and then refused it by the SDK's policy. | It accepts the next epoch. | P3 |
| The account acknowledges without waiting for leases | Missed with seeds 1-5: a healthy gateway hears of the revocation as fast as the client does. | The fault `partial_partition`, scripted 200 ms before each report. | P6, with both seeds |
| Raft commits on the leader's own acknowledgement, under `hot_group_quorum` faults only | That fault always included the leader. | It draws a random majority. | P5: accepted without a quorum |

## Five defects that `smoke.toml` passed

At 169307f the smoke workload exited with 0 with each of these. The model that changed the checker also planted them
again, one at a time, so they are regression cases and not an independent test. Each row is one run with seed 1, which
now exits with 1. Without a defect it exits with 0.

| Planted bug | Why it was missed | Change | Violations |
|---|---|---|---|
| Every tenth generation of a refresh takes its keys from the previous derivation epoch | One commit of each device was searched | Every new leaf is searched | 15 of P3; 136 of 151 groups verified. The same with the search of all generations cut to one leaf |
| The inbox drops every tenth event | No device used the inbox | Siblings and the probe do | 109 of P7, 20 of P3 |
| A user's second revocation voids no KeyPackage | One revocation for each user | `stolen_devices`, and one more revocation at the end of every run | 3 of P2, one from each node |
| The pending list is always empty | It was read only after done | It is read during the revocation, and in the last revocation, which no device works on | 454 of P3, 5 of P8 |
| The SDK ignores pushes in a quarter of the groups | Verification began with a sync | Devices must first reach each last message by themselves | 1,450 of P7 |

## Seals and evictions

"Offline" is `smoke.toml` for 20 s with two stolen devices, reported by an administrator, and two siblings that return
after 12 s. Without a defect it shows no violation.

| Planted bug | Workload | Violations |
|---|---|---|
| Shards confirm a seal and apply it to no group | `smoke.toml` | 5 of P8 |
| They skip a quarter of the groups | `smoke.toml` | **None.** About five messages fall in the 160 ms between sealed and done, and none was in such a group |
| The same | Offline | 409 of P8 |
| The revoked device stays a recipient of deposits | Offline | 864 of P8 |
| The deposit of every second epoch is withheld from the owner | Offline | 802 of P7 |

Sending probes right after the seal would catch the second row. They were not added: with no sibling online they would
cause evictions in groups that the workload leaves idle.

## Replacements and carried changes

The model that planted these wrote neither path. Each row is one run on a heavily loaded machine, built with `go build -overlay`.
"Contended" has 150 users, 60 commits a second of which 90% are Adds and Removes, mostly in a few groups, and four users in
100 groups who each report two thefts 150 ms apart. Without a defect it shows no violation.

| Planted bug | Workload | Violations |
|---|---|---|
| A Replacement takes its keys from generation 20 of the previous derivation epoch | `smoke.toml` with one sibling | 111 of P3, one for each replaced group |
| The same with generation 700 | The same | **None at first.** The search for a Replacement ended at generation 64, and a user's first KeyPackages take only a few |
| The uploader deletes the Replacement's seed at once | `smoke.toml` | 45 of P7 |
| The next seal does not void a Replacement, and the service records its leaf with the next revocation count | Contended | 3 of P2, 737 of P3, 1,569 of P8 |
| Only the first half of that | Contended; and 500 groups with 300 to 700 ms between the thefts | **None at first.** Colleagues commit within milliseconds, so we infer that no such commit began after the second acknowledgement. `TestNextSealVoidsAReplacement` fails |
| Events name the committer as the author of a carried change | Contended | 49 of P1 |
| Any carried change completes all of a device's waiting calls | Contended | 230 of P1 |
| A carried Add is not recorded in the added user's account | Contended | 252 of P4, 252 of P7 |
| A change is carried after its author's revocation | Not run: the simulated thief leaves no change waiting | `TestRefusedEditFailsNoOtherChange` fails |

Both misses were then planted again, by the model that changed the checker:

| Planted bug | Change | Violations |
|---|---|---|
| Keys from generation 700; from 20 | A Replacement has its own budget of trials, and up to 2,048 generations. The sibling's commits could also use up the shared budget, after which only the named generation was tried | 69; 49 of P3, one for each replaced group |
| The next seal does not void a Replacement | `late-replacements.toml` in virtual time | 16 of P2, in each of three runs |

No search covers all 2^32 generations. A defect that takes an unrelated one above the bound is still missed.

The second defect needs two conditions: a colleague slower than the second report, and no new Replacement, since a leader refuses any but the latest offer.
So the workload delays the colleagues' commits and kills the sibling. Delaying all devices by 400 ms did not work, because it also made the administrator's report take 2.8 s.

## Hedged commits, and messages with their deposit

One run each. "Hedged" is `smoke.toml` with one sibling at 120 ms and 8 Mbit/s, where about a third of the hedges lose. Neither workload has a violation without a defect.

| Planted bug | Workload | Violations |
|---|---|---|
| A hedge takes its keys from the previous derivation epoch | Hedged | 110 of P3 |
| The service acknowledges a hedge that lost | Hedged | 102 of P1, 45 of P3, 96 of P4, 159 of P7 |
| The sibling applies a hedge that lost | Hedged | 62 of P1, 54 of P3, 54 of P4, 201 of P7 |
| Two hedges share a generation | Hedged | **None at first.** Generations were recorded only where they were taken, and leaf keys differ by group. With each commit's generation recorded too, 75 of P4 |
| A message that waited for its deposit is acknowledged but not logged | `second-theft.toml` | 169 of P7 |
| The service trusts `deposit_version`, and the SDK omits the deposit | The same | 285 of P7 |
| A sender deposits for an earlier epoch's recipients without asking | The same | 39 of P8 |

## Which check of CI catches what

Each row is one run, built with `go build -overlay`, on a heavily loaded machine. The model that planted these also extended the random tests,
so they are regression cases. Only the named checks were run.

| Planted bug | Caught by | Missed by |
|---|---|---|
| A second theft leaves a deposited epoch open | P8 in `second-theft.toml`; `TestSecondRevocationEndsADepositedEpoch` | The tests of package `group` |
| A gateway never releases held commits | P7 in `smoke.toml` | The tests of package `fanout` |
| A seal skips a quarter of the groups | P8 in `TestLateCommitsOfAVoidReplacementAreRefused` and in `second-theft.toml` | The tests of package `group` |
| `RemoveMembers` commits and removes nobody | P1 in `random.toml`; `TestRandomDeviceLifecycles` | |
| It does so only when the service asks for an Update proposal | `TestRemovalIsNotReplacedByARequestedUpdateProposal` | |
| `LeaveGroup` succeeds and sends no leave | `TestRandomDeviceLifecycles` | |
| A revoked device's write applies after the seal | `TestSealStopsACommitOfTheRevokedDeviceOnly`, `TestSealStopsACarriedEditOfTheRevokedDevice` | The tests of package `group` |
| No node relays around a cut link | `TestRandomFaults` | Its first extension, which cut only a link between replicas. Raft needs no relay for that, but a gateway does |
| A restarted replica trusts its disk (I8) | `TestRandomFaults` | Its first extension, which drew more empty disks, did not wait for writes that the lagging node lacks, and restarted the intact node within 1.5 s |
| A replaced node deletes segments that its successors lack | `TestRandomSuccessiveReplacements` | Its first versions, which copied at 64 KiB/s instead of 1 |

## Still missed by the simulator

| Planted bug | Runs | Caught by |
|---|---|---|
| A write that is in flight when leadership is lost is answered "not applied, retry" | Seeds 1-5, and one run with quorum pauses. The SDK's identical retry succeeds, so the history cannot show which copy was applied. | Five tests in `internal/cluster`, including `TestRandomFaults` |
| A restarted replica trusts its disk (I8) | Seeds 2-5, and two runs with an old disk during a partition. Why they lost nothing was not investigated. | Seven tests in `internal/cluster`, including `TestOldDiskAndLaggingReplicaDoNotServe` |
