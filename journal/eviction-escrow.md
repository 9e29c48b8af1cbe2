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

`TestMeasureSendsAmongEvictedUsers` with `-evicted-count 400`, on a local cluster and 32 shared cores: in five epochs the first `Send` took 13-17 ms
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

## Limits

Recipients are the X25519 forms of the device keys, so devices enrolled earlier need no new key, but a deposit has no forward secrecy. Senders
cannot verify the keys. A commitment to the device keys in the user's leaf was considered: it would enlarge every leaf, a thief could overwrite it, and a
member who joins during the eviction never sees that leaf. `docs/security.md` states the consequence.

## Checking the users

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
