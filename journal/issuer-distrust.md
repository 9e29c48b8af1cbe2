# Distrusting a leaked issuer key

## Problem

Every gateway of 0.3.0 held the issuer key, and a retired key stayed trusted for good. Deleting it broke joins, because idle members' leaves carry its signatures.
With that key and a user's session, a test replaced the user's leaf by one with a higher credential epoch, which the owner could not resync over (I3).

## Options

| Option | Verdict |
|---|---|
| Raise every revocation count | 300 million refreshes take 42 hours at 2,000 a second, ahead of real revocations. Not built |
| Each group logs a cutoff, after which no leaf of the key enters. Accounts re-sign, and pools are voided | Offline users cannot be invited, and a Replacement in flight becomes invalid. It also fails on devices: a gateway forces a resync, and serves a tree whose forged leaf passes for an old one. Not built |
| The cutoff is the first leaf of a later key in the tree | It needs no log entry, but has the same hole. Not built |
| The new key countersigns each old credential | A device would download a signature for each member of each group, and history with a forged leaf would not replay. Not built |
| **The service asks the account, and vouches for whole trees** | Chosen. Honest users do nothing, and no leaf is replaced unless it is suspect |

## The service

An account stores a digest of each credential that it issues. For those of earlier releases it has the certified epoch IDs, and the credentials in the last 4,096 records of its log.
An epoch ID is public, so it alone proves nothing. A credential without a record is *unverifiable* if the log was trimmed before the upgrade or a restore may have lost it.
Such a leaf is evicted with escrow. A forger can aim for that verdict, but the outer layer of a deposit is for the account's real devices.

The audit's first command raises a count in the shard, and `Apply` refuses a commit that was admitted under a lower one. Without it, a commit in flight, or a leader with an old list, could put a
forged leaf into a group that the audit has passed. A forged leaf's user gets the state of a reinstated one: the group is sealed, the leaf's commits are marked for a repair, and the real user may rejoin without a deposit.

## Evicted leaves

The first audit saw only the current trees. Senders kept encrypting deposits to the keys of a forged leaf that a revocation had evicted earlier, and the command did not list its group.

| Option | Verdict |
|---|---|
| Store the credential in the member's row at the eviction | The evictions of 0.3.0 lack it, and that is the release whose key has leaked. Not built |
| Compare the row's escrow key with the account's | The forger can copy that key, and keep the fallback key. Not built |
| End every eviction | Each honest evicted user gets a gap. Not built |
| **Read the leaf from the tree before the eviction** | Chosen. The service holds that tree for as long as the user has a recipient |

A forged one ends as a forged leaf does: the epoch closes, no deposit is released, and the real user may rejoin. A tree can have expired only if 0.2.0 made the eviction or the user had no device. That leaf counts as unverifiable.

Devices see the service's removal of any forged leaf as an eviction. A gateway that has the leaked key can therefore still list that user as a recipient, with device keys of its own, as it can a user who has left.
The sender then reports `MemberEvicted`, and a member's removal of the user ends it. `TestFaultGatewayGetsADepositForAnExpelledLeaf` shows the same for a user whom an undo has removed.

I built a mark in the signed proposal of each expelled leaf, for which a device records no eviction. That test then passed, but `TestFaultDistrustCompletesARevokedDevicesLeave` failed: after a request to leave, the epoch has
two different proposals for one leaf. Devices, also of 0.3.0, commit the first, the service keeps only the last, and the group stays sealed. Marking only a leaf without a pending proposal avoids that, but the forger then
asks to leave first. A leave cannot have the mark, since a revocation can still turn it into an eviction. I dropped the change.

## Devices

A voucher covers the hash of a tree that the service has accepted, at any retained epoch. So history replays even with a forged leaf in it, and a gateway can only withhold.

## Wrong guesses

- My first design also had a voucher for each claimed KeyPackage, and a separate rule for Replacements. Neither is needed if the device checks the tree after its own commit
  too: a forged KeyPackage then gets the Welcome of an epoch that the device never enters.
- I first indexed the record by signing key alone. A thief can request a credential for any public key, which would have overwritten the record, and made the owner's leaves look forged.
- I took the sender key for harmless, since the service accepts only its own proposals. But receipts were authenticated with it, and a forged receipt fences the cluster. A distrust now replaces
  that secret. The key itself stays: replacing it takes a commit in every group, and gains only against a gateway that already splits a device from its group.
- The store of an upgraded device kept the *next* issuer key of 0.3.0, which the gateways had held too, for as long as its first process ran. A list now replaces the stored keys.
- An old copy of the operator's directory could rotate twice, and so sign a higher version that trusts the leaked key again. A list must not have fewer distrusted keys than the one that it replaces.

An independent model tester of the first version found four more:

- I removed a forged leaf by an undo's two commands. Their entries in the change log read as an undo, so a user whom a thief had added could forge her own leaf, and vanish from the review. Nothing is logged now.
- A forged revocation count stayed in the member's row, where a restore took it as proof of a lost revocation, and revoked the honest devices. It also refused the real user's rejoin. Both now ignore a count from before the distrust.
- The leaked key still certified the derivation epochs that a thief transfers, which then never went stale. I had checked the credentials of other users only.
- Nodes that had lost the new keys reported their shards as healthy, while the fence refused every commit.

The first audit of a derived population judged most leaves forged: its accounts had logged a credential without the escrow key that their leaves have. It also showed that each removal read all the group's earlier ones.

## The time of the audit

The audit of 919,676 leaves in 80,473 groups took 2.1, 2.5 and 3.8 s, and 4.8 to 6.1 s of CPU time. That is the derived population of `headline.toml` with blank trees and no forged leaf,
on one restarted node with 16 group shards and `GOMAXPROCS=6`, on a busy machine. Its 6,000 credentials fit the node's cache of 262,144; a larger population asks the accounts more often.
