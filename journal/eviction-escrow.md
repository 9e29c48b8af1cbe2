# Messages for evicted users

## Problem

A sealed group must evict an absent user within seconds, or nobody can send. But an evicted user has no leaf, and lost every
message until the rejoin. An early eviction would have made that loss common.

## Options

| Option | Cost with 400 evicted users | Verdict |
|---|---|---|
| Each message carries its key for each device | 3,200 ciphertexts of 44 bytes, 141 KB, with every message (calculated) | Rejected |
| Each sender wraps one key in each epoch, and each message carries its key under that | 212 KB for each sender and epoch (calculated). In a large group nearly every message is its sender's first of the epoch | Rejected |
| The committer deposits the epoch's secret | Paid in epochs without a message too, and by a refreshing sibling. Another implementation's commit loses the epoch | Rejected |
| The epoch's first sender deposits its unconsumed secret tree | 212 KB for each epoch with a message | Chosen |

With the chosen option a message's record is unchanged, members download nothing extra, and senders keep no list. Later messages of other
implementations are covered too. The reader uses the ordinary decryption, with its replay protection and signature check.

The price is that a deposit opens the rest of its epoch. So when a recipient is revoked, or its user is removed, the group requires a commit
before the next message. The first sender of an epoch pays two more round trips.

## Measurements

`go test ./internal/escrow -bench . -cpu 1`, on a loaded AMD EPYC. Each user has 8 recipients after padding.

| Evicted users | Refusal | Deposit | Sender's CPU | With `-tags purego` | Service's CPU, uncached |
|---|---|---|---|---|---|
| 1 | 301 B | 1.1 KB | 0.11-0.15 ms | 1.3 ms | 0.11-0.15 ms |
| 400 | 120 KB | 212 KB | 42-55 ms | 504 ms | 51-72 ms |

`TestMeasureSendsAmongEvictedUsers` of 5203d39 with `-evicted-count 400`, on a local cluster and 32 shared cores: in five epochs the first `Send` took 13-17 ms
and the second 1.1-2.4 ms. All 400 users then read every message.

The service's share was a surprise. It comes from converting keys and hashing the padding to the curve, and every refused sender paid it, so a node now caches the
lists. Padding to the limit of 32 devices would make all of this four times larger. The service drops the padding before it stores a deposit.

## What the first design missed

- **A second revocation.** A group that has evicted the user holds no leaf, so it did not count as pending, although it kept encrypting to the newly revoked
  device. Seals now go to those groups too, and done requires them.
- **Expiry.** Dating a deposit by its creation would delete it while its epoch still accepts messages. It is dated by the commit that closes the epoch.
- **`ESCROW_REQUIRED` is not final.** A delayed copy of the request can be accepted after another member's deposit. The sender therefore repeats the same
  ciphertext, and never encrypts again.
- **One round trip for each epoch.** In a group with 40 commits a second, a phone at 120 ms needed about 50 s to read an absence of 30 s. It now requests the deposits
  of a fetched page together.
- **Random padding** would differ between two lists, and so reveal the real keys. It is derived from a service key and the user.

## Limits of 0.2.0

Recipients are the X25519 forms of the device keys, so devices enrolled earlier need no new key, but a deposit has no forward secrecy. Senders
cannot verify the keys. A commitment to the device keys in the user's leaf was considered: it would enlarge every leaf, a thief could overwrite it, and a
member who joins during the eviction never sees that leaf.

## Checking the users

This mechanism was deleted in 0.3.0. See [Verifying users and keys](#verifying-users-and-keys).

At first the list held only keys, so a node could ask any sender for any epoch's keys, and only a log line showed it. Before escrow, reading a
group took a commit. The list now names users. A device keeps 8 bytes for each removal that it has verified, refuses the users that contradict
those, and reports the rest. It reports witnessed evictions too, because a leave has the same proposal.

| Way to bind the keys | Verdict |
|---|---|
| The issuer signs each device key | No gain: the nodes hold that key |
| The user's leaf key signs the list | The thief holds that key, and an absent sibling cannot sign a list without the stolen device |
| Verify an unwitnessed eviction from the old tree | The holder of the issuer key can forge that tree, and a joiner may not read it |

A refused user gets zeros instead of blocking the sender, so a wrong refusal loses that user's epoch. The entries at first outlived a resync. A
device that had seen a user removed, and then missed the user's later eviction, refused an honest service. A fault run logged one refusal, and a test
reproduced the loss. A join now discards the entries. That gives a compromised node nothing new: after a forced resync it could already name an invented user.

## Senders that cannot deposit

A flag in each request said whether the sender could deposit. Without it the message was accepted, and the next sender had deleted its key by
the time it deposited. The fault test found that through stolen devices. A new leader also skipped the check for an epoch that it had not applied, so
Apply now repeats it.

| Option | Verdict |
|---|---|
| Refuse until the epoch has a deposit | Other implementations could not send while no SDK is connected |
| The committer deposits | See above |
| Hold the message and ask a connected member | Loses the epoch although a member returns before the evicted user |
| Members keep consumed keys and deposit in the background | Stores keys that should be deleted, and must judge the recipients against a later tree |
| Mark the record, and its first reader deposits before decrypting | Chosen. The device stores nothing |

Each connected reader pays one round trip in such an epoch. The leader gives the recipients to one and holds the others for up to 1 s, or a large
group would upload a deposit for each member. Whether a device can deposit is now a property of its account row, so a thief cannot opt out.
A scratch build in which half of the devices declared no support had no gap in nine runs with evictions and random node faults. Those devices still deposited as readers.

## Two more losses, found by reading

- **A device linked before the rejoin** is not a recipient of any deposit. Adding it would close each group's epoch, so `ApproveLink` rejoins first instead.
- **A reader that resumes** after an error starts with the deposit's ratchets. If one sender had over 16,384 delivered messages in that epoch, the rest was a gap.
  The reader then starts again at the eviction, and delivers nothing twice.

## Verifying users and keys

In 0.2.0 a proxy without any service key marked six records, named an invented user to a device that had joined by Welcome, and decrypted all six.

| Way to bind the keys | Verdict |
|---|---|
| Each user signs a list of escrow keys | Needs new keys, verifiable padding and account state. An account that has not connected since the upgrade has no list |
| A placeholder leaf instead of deposits | The evicting member knows its key, and other implementations would not add it |
| An inner layer for the leaf's encryption key | Siblings cannot derive it once its operation secret is deleted |
| An inner layer for the leaf's signing key | Chosen. Every leaf of every release has one, and the service needs no new state |

The earlier table rejected the leaf's key because the thief holds it. That was the wrong guess: one key need not exclude both parties. A signed list is no
stronger, because the service and the thief together could name the stolen device from it. In both designs a leaf whose signing key the siblings never had, after a hijack or a
recovery, cannot vouch for them, so that period is now a gap.

| Way to verify the users | Verdict |
|---|---|
| Only members who saw the eviction deposit | A repair leaves none |
| Every commit carries a digest of the evicted users | Devices and the service must agree on the exact set, although a leave looks like an eviction and a resync knows nothing. Commits of other implementations and of 0.2.0 still need a replay |
| A GroupContext extension | Other implementations would not update it, and an external commit cannot |
| Replay the commits from the eviction to the device's own state | Chosen as the base, since it needs nothing of any committer. Alone it is unbounded, and ends with retention |
| A member signs the leaves that it has verified | Chosen as the shortcut, after each commit and off the refresh's path |

Attacks found on paper, each now a rule:

- A signer that was once a member could vouch for a new name for ever. It must have a leaf in the deposit's epoch.
- The service could replay an old attestation, or hide `cancel_rejoin`. The verifier applies all later commits, and the removal is announced in one.
- A thief could announce removals that never happened, and so stop deposits unseen. The service refuses that commit.

The history was at first served only to current members. The random lifecycle test showed that a sibling which returns after its user has left then loses
the evicted period and all after it, so a former member now reads the commits of its own memberships.

With both layers, a deposit for 400 users has 240 KB instead of 212 KB, and took the sender 30 to 34 ms in three runs of the benchmark above.
The earlier times are from a busier machine, so they do not compare. The attestations and the replay have not been measured.

Removing a recipient now closes the epoch without a stored deposit too. That changes what an old command does, so commands carry a rules version. It would also
let an evicted user who links and revokes close epochs without end, so one eviction admits 64 devices.

A wrong deposit hid its epoch. [Every sender now deposits](bugs/wrong-deposit-hid-an-epoch.md), at the cost that the first table rejects.

## A signing key of the thief's choice

The inner layer was for the leaf's signing key. The service cannot tell whether siblings can derive a key that it certifies, so a thief could make the
evicted period a gap, which 0.2.0 had delivered. `TestDepositOpensAlthoughTheThiefChoseTheSigningKeyOfTheLeaf` reproduces that.

| Option | Verdict |
|---|---|
| Also encrypt to the user's previous leaf | The thief commits twice, or its leaf is the first one |
| The depositor encrypts again to the leaf of the rejoin | The service can forge that leaf, and would read the past |
| The credential has a hash of the device keys | A leaf is not updated by a link, and the service must keep every old list |
| A key that changes with each link or revocation | An offline sibling that the thief's inner commit has desynchronized lacks it |
| One key for the life of the inner group, which the issuer puts into each credential | Chosen. It adds 32 bytes to a leaf |

The price is that every former device of the user has the inner key, not only the latest. That matters only together with the service.

A device that lacks the key cannot be told from a thief who claims so. Each device therefore names the key while it is honest, and the key becomes
mandatory once all have named the same one. That also covers siblings of 0.2.0 and of other implementations, which never name one. The key travels inside
`epoch_id`, because 0.2.0 refuses a new credential version, even from a colleague.

## Evictions older than the retention period

A sender that had joined or resynced since an eviction needed an attestation or the commits. If the only signer had left or refreshed, and the commits had
expired, the user got zeros. In a group of two, one resync of the colleague suffices.

| Option | Verdict |
|---|---|
| Refuse to send | One absent user would block the group until somebody removes that user |
| Leave the deposit to another member | There may be none who can verify |
| The sender keeps the keys until the rejoin | It can verify no more then than now |
| A commit that repeats the list before the evidence expires | It bounds the evidence, but an idle group commits nothing, so the service must hold it anyway. Not built |
| The service holds the evidence while the eviction lasts | Chosen |

Segments expire as whole files, so a group with an evicted user stores each commit a second time, in the state. That storage has no bound but the eviction's end.
