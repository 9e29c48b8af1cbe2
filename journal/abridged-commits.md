# Pushing commits without other members' ciphertexts

## Problem

With revocations, the gateways of `zone-loss.toml` sent 172 MB/s instead of 110. That was the difference between fitting the four links that a
zone's loss leaves, and not fitting. At 30% of the peak it was 1,060 instead of 400 MB/s, or 3.7 KB for each added delivery. A receiver decrypts one ciphertext of 82 bytes.

## Options

| Option | Assessment |
|---|---|
| Compression | Not built. The bytes are ciphertexts |
| Hold commits for longer | Tried in [push-bytes.md](push-bytes.md). It only moves the bytes |
| Omit ciphertexts, and authenticate the rest by the GroupInfo's signature | Not built. It needs no new signature, but is made by the committer's *new* key and covers no proposal. A service and a member together could replace another leaf with no event, and the service alone could relabel a removal |
| Send exactly one ciphertext | Not built. The gateway would need each member's leaf index, which neither its index nor the member rows have |
| A second signature by the old key. Keep the ciphertexts for parent nodes, and name the user of each leaf by a hash | Chosen. The gateway needs no tree and no new state |

## Result

| | Before | After |
|---|---|---|
| `zone-loss.toml` before the fault, to devices: without and with revocations | 111 and 173 MB/s | 114 and 148 MB/s |
| A pushed commit with one connection for each device | 3.7 KB | 1.7 KB; 1.2 KB in `zone-loss-small.toml` |
| `zone-loss-small.toml`, failed calls, with this and no other change to delivery | About 135 | 0 and 0 |

These are single runs with different seeds. The rest of an abridged commit is its leaf, the path's public keys and the parents' ciphertexts.

It costs the committer one signature and 66 bytes, and the log 100 bytes and about 6 for each leaf. A receiver verifies as many signatures as before.

## What went wrong

- I first kept the plan only in the event stream. A gateway that returns from a partition reads its records from the store, so it pushed 93 MB/s of complete commits,
  against 85 MB/s of messages. The plan is now in the epoch's row.
- Decoding each recipient's leaf was a third of the leader's validation in blank trees. It now reads only the credential.
- I accepted that a wrong membership tag would lock out only the devices that read the complete commit. A review showed that this is worse than locking out all:
  no online member notices, so nobody repairs the group, and offline devices lose its messages. The SDK now ignores that tag in any commit with a path.
- A commit that failed in this form left the records behind it queued, which could stop the device's downloads.

## The checker

A device that applies an abridged commit has no digest of the log's bytes. The checker compares its epoch authenticator, which depends on them through the
transcript hash, with those of the devices that have.

## Two contents under one transcript hash

The second signature only says that the committer claims this content and this transcript hash. A committer could sign a Remove by value in one form and by
reference in the other, or other `authenticated_data`, and all members still reached one epoch authenticator.

| Option | Assessment |
|---|---|
| Abridge only commits without proposals or `authenticated_data` | Not built. The abridged form could still omit what the complete one has |
| Send the state of SHA-256 after the ciphertexts | Not built. The content precedes them, and nothing links it to that state |
| A hash of the content in the committer's new leaf | Chosen. The tree hash covers it, and the service verifies it too. It adds 37 bytes to a leaf whose commit had six or more recipients |

Ignoring the membership tag was also too broad. A removed member verifies no confirmation tag, so it had no proof of membership at all.
It now checks the tag, and so does everybody for a commit without that hash.

## A thief who omits the signature

One commit without the second signature sent 3.2 GB among 5,000 members. So did a signed one that nobody could follow, because each member then fetched the complete form.

| Option | Assessment |
|---|---|
| The GroupInfo's signature instead, where the committer keeps its key and has no proposal | Not built. A thief changes its key, or adds `authenticated_data` |
| Refuse every large commit without it | Not built. Other implementations, and the resyncs of 0.3.0, could not commit in a blank tree of 50 |
| Refuse it by the session's `client_version` | Not built. The thief chooses that |
| Refuse it if the account has ever recorded version 4 for that device | Chosen. Only such a commit costs a call to the account, and only one with over 4 KiB of ciphertexts a verification |
| A Merkle path from each ciphertext to the signature, as evidence of a malformed commit | Not needed. I had assumed that the complete form protects an honest committer from a lying gateway. No signature covers its confirmation tag, so it never did |
| Judge the abridged form, and fetch only if the own ciphertext is absent | Chosen |

Among 400 members, the thief's commit and its repair add 5.4 KB for each device instead of 38 KB. Among 5,000 in a blank tree, two thieves' commits, the refreshes and the repairs
sent 180 MB in one run, where one such commit had sent 3,175.

Two more ways had the same effect. The limit on ciphertexts was on their sum, so one for a parent node, which every member gets, could hold all the padding. And an event carried commits
up to 512 KiB, which the limit of 10,000 members had outgrown. A thief can still send every member a message of 256 KiB, within its quota.
