# Erasure of a stolen store

## Problem

A revocation locks a device out, but its disk keeps the keys and the unread messages. The documents told applications to call `Erase` after
`ErrRevoked`, and the example chat did. That error is unsigned, so any gateway could have destroyed an honest device's history with one frame.
A wrong report, or a recovery, did the same.

## Attacks on paper

| Attacker | Attempt | First design | Now |
|---|---|---|---|
| Thief, no sign-in | Requests a sibling's erasure | Refused | The same. Simulator action `erase_owner` |
| Gateway | Revokes a device in that device's name, which needs no signature. Then reuses a token that an administrator sent through it in the last 5 minutes | **Erased.** The request needed only a recent sign-in, like a revocation | The nonce binds the action, the device and a count from its revocation on |
| Gateway | Sends its own issuer list with its own notice | **Erased** on a store that has pinned no root key | The check never takes the root key from a `Hello` |
| Gateway | Replays another device's notice | Refused | The same |
| Former holder of a retired issuer key | Signs a notice | **Erased**, since retired keys verify credentials | Only active and upcoming keys count. The notice is signed at each refusal, so it never outlives its key |
| Phisher with the sign-in, no device | Recovers the account, which revokes every device, and erases them | **Erased** | Refused for a device that stems from an unapproved recovery. An owner in that position asks the help desk |
| Thief with device and sign-in | Revokes and erases the owner's phone | Erased | Still erased if the phone connects before the thief's device is revoked. That revocation cancels the request |
| Gateway | Reports a delivery that did not happen | **Believed** | The device key signs the confirmation |
| Thief | Stays offline, copies the store, or confirms with the stolen key | Succeeds | The same. No design prevents it, and the documents say so |
| Thief | Uses the exchange to be served | | A revoked key gets only refusals. Its confirmation writes at most once |

A delay before the notice would protect the owner in the seventh row. It would also miss the short time in which a stolen laptop is still online, which is the point of the feature.
Nothing else distinguishes that thief from an owner who erases a stolen laptop: each has an active device and the sign-in. Requiring a second sibling fails for the usual two devices,
and requiring the help desk removes the owner's erasure. The thief's revocation of the phone has by then made its unread messages unreadable, so the erasure adds only the loss of a browser's application data.

## A forged lockout

A gateway's unsigned refusal ends a store's use, and on a full disk the lockout's row replaces the store. This stays open, as `TestFaultForgedLockoutErasesAFullStore`.

| Option | Verdict |
|---|---|
| Erase a full store only with a signed proof | The erasure is not the loss: with free space, the row alone makes `Open` fail for good. Not built |
| Store the lockout only with a signed proof, from a second authentication | A laptop that goes offline after the refusal, or a slow account shard, then leaves a really stolen store readable. Not built |
| Put the proof into the first refusal | Gateways and group shards refuse without asking the account. Each lease grant would need a signature for each device, within the lockout's time. Not built |
| `Open` deletes the row if a node accepts the device | A restore that has lost the revocation, or a gateway, then reopens a stolen store. Not built |

## Reaching a locked-out device

The wrong guess was that the notice would simply arrive with the lockout. The request comes later, and a locked-out store never connected again: `Open` failed offline.

| Option | Verdict |
|---|---|
| A flag in the revocation | A wrong report then destroys messages |
| A call that the application makes | Off by default |
| `Open` returns a device that only asks | Breaks the documented `ErrRevoked` of `Open` |
| **The stopped device asks until it is closed, and `Open` asks once** | Chosen. `Open` of a locked-out store gives up after 3 s, or once every dial has failed: without the latter, a fault test of 30 offline commands took 103 s. Other stores are unaffected |

The key is deleted before the confirmation is sent, from a copy in memory. A crash between the two leaves the state `PENDING`, which errs on the safe side.
A confirmed erasure still has its notice, so a restored backup of the store is erased too.

## What stays in a browser's files

The npm package's `erase` cleared its tables and replaced the key. A search of the profile for that key and for 200 entries' names showed that this was not enough:

| Method | Chromium 156 | Firefox ESR |
|---|---|---|
| Clear the tables | The key and every entry stay in LevelDB's log | Names stay in the database file |
| `deleteDatabase` | The key and the entries move to a table file, and stay | Nothing stays |
| That twice, or after deleting a temporary database to force a compaction | The same | Nothing stays |
| **A storage bucket for each store where the browser has them, and otherwise `deleteDatabase`** | Nothing stays | Nothing stays |
