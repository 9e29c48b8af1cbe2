# Undoing a thief's membership changes

## Problem

Before the report, a stolen laptop added an account to three groups. After the revocation was done, that account read new
messages and removed the owner. Nothing showed which device had made a change: MLS sees one virtual client.

## Where the log lives

| Option | Result |
|---|---|
| In the account, through the outbox | The count could be pushed with the status. But the list lags, reports need deduplication, and an account that a restore rolls back further than the group forgets a user who is still a member. Not built |
| "Added by" in each member's row | No extra row, but it loses the chain. A adds B, B adds C, and C removes B and adds B again: now B and C name only each other. Not built |
| A log in the group, with an index by device | Chosen. It is written, and rolled back, with the membership itself |

A command that adds or removes users writes three more rows: the entry, a 53-byte index row and a 22-byte expiry key that
the entries of one clock value share. Refreshes, self-updates and messages write nothing more, and no extra call is made.

A limit on the number of entries would let a thief push out the one that matters. So only age deletes. The membership
quota bounds the adds, each removal needs an earlier add, and an entry is smaller than the commit that is retained as long.
The list has one row for each group, user and kind, and its ID depends on nothing else. Removing and adding an accomplice
again therefore neither lengthens the list nor invalidates a selection.

The price is that a count asks every group shard. It is computed only on request, so the pushed statuses, and the time to done,
are unchanged. Returning it with the seal would miss the shards whose groups the device has left.

## How an undo removes a user

A Remove proposal alone, as for a deactivation, leaves the user a member until somebody commits it. With no member online,
the accomplice could remove everybody first. An expulsion instead ends the membership in the same command, which also puts it in
the ledger, and each later epoch starts sealed while the leaf remains.

A repair or a rebuild replaces every leaf, the expelled one too. Refusing that commit would stall the repair. It is
accepted, and the new leaf gets no membership and is proposed for removal again.

Skipping a user whom the thief removed and then added again looked kind to colleagues, but it would let a thief clear an
accomplice's invitee. Such a user is listed as undoable.

Requiring a revoked device keeps a thief from undoing what the owner's phone did. An owner whom a colleague has removed needs
an administrator. Otherwise an expelled accomplice could revoke a device of their own and act on the group again.

## A leaf without a member

The last member's leave or deactivation ended the membership at once, and the account then no longer covered the leaf. An evicted
user could rejoin and send before reading the Remove proposal, and the stolen keys decrypted that. Committing the proposal after a
revocation even turned the former member into an evicted one. That membership now ends as an expulsion, which already seals. The leader
marks it in the command, so that a log entry of release 0.2.0 applies as it did.

## An emptied group

A thief removed everybody from 150 groups and left, in 0.6 s. No member was left to add anybody.

| Option | Result |
|---|---|
| The first user who returns adds the others from a list of the service | One commit, and offline users miss nothing. But a proxy could name any user, and the Add would be an honest member's. Not built |
| Every removal by the device is undoable | A user who once left could revoke a device and return among members who never agreed. Not built |
| Removed users count as evicted, with escrow | Members would deposit keys for users whom they saw a member remove. Not built |
| Removed users may join by external commit, only if every remaining leaf stems from the device or from this undo | Chosen. It costs one commit for each user |

Accounts and devices see the state `EVICTED`, so they need no new one. Accounts order reports by sequence, so the reinstatement
repeats the proposal to remove the last leaf, which gives it a sequence of its own. Users who have already returned do not count as
remaining members, because a selection of more than 24 changes takes several requests.

If the thief stays, the owner adds everybody again. Exempting only the removals by the revoked device needed a field in each member's row,
and missed those by an accomplice. Instead, no former member is charged. Replacing a leaf was already free and causes the same work, and the byte
quota bounds both. The price is that a thief can bring a group's former members back for free.

## Measurement

One accomplice in 3,000 groups, through the SDK, three local nodes with `GOMAXPROCS=3` on an overloaded machine, three runs:

| Step | Time |
|---|---|
| Status with the count | 12, 12, 14 ms |
| List | 90, 96, 102 ms |
| Undo all, with a list before and after | 2.9, 3.2, 3.4 s |

An undo is one request for each group, 32 at a time, and each waits for the ledger and the audit entry. Batching by shard
was not tried. The audit entry follows the expulsion, so a leader's crash between the two loses the entry, not the expulsion.
