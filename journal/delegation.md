# Delegating refreshes

**Deleted in 0.3.0.** One Replacement for all groups took the role of these proposals ([replacement.md](replacement.md)). Invitations remain.

## Problem

A refresh by commit costs the sibling about 6 KB and up to 5 ms for each group with a blank tree. A phone in 3,000 groups needs over 17 s for that, while
most of those groups have another member online.

## Design

The sibling sends an Update proposal, and its request waits in the leader. The leader gives that user the epoch, as for a reservation, and invites one connected member. Only
a commit that covers the proposal, or the user's own, can then take the epoch.

| Question | Options | Choice |
|---|---|---|
| When is the sibling answered? | At once, with a later push if nobody commits. Or when the commit is in the log | The latter. The router's retry then covers a change of leader, and the service stores nothing |
| What does the answer hold? | The commit, as a conflict does. Or only its sequence | The sequence. The commits would cost the downlink what delegation saves the uplink |
| Who commits if another refresher is waiting? | An invited member, or that refresher | The refresher, who commits anyway |
| Who computes the membership tag? | The proposer, or always the committer | The committer. There is one code path, and a proposer's wrong tag cannot make the commit fail |
| How does a sibling that is behind learn that the backlog holds no commit of the revoked device? | The service scans the backlog. Or it returns the leaf's current key | The key, which costs nothing. A commit that only adds members leaves it unchanged, but a sibling follows that like any other member |

The proposal's generation is never consumed by the attempt. Consuming it at a conflict looked safe, but a late invited commit can land between the end of the wait and
the read of the conflict's epoch, and the sibling would then lose the group.

An invited commit that loses is not queued and gets no records, because its sender has no reason to retry.

## Measurements

A reduced `phones.toml`: seed 41, 1,000 users in 20 groups each, a largest group of 1,000, 300 messages a second, and a cold phone in 1,000 groups with
portable cryptography, 120 ms and 8 Mbit/s. Three alternating runs on a machine with a load average above 100. No promise was violated.

| The sibling | 1,000 groups done, ms | Delegated groups | 150 groups done, ms (slower of 2) | Acknowledgement p99 during revocations, ms |
|---|---|---|---|---|
| Always commits | 6,550, 3,418, 3,375 | 0 | 2,353, 1,656, 1,997 | 2,228, 655, 754 |
| Always delegates first | 2,007, 1,877, 1,903 | 876, 897, 913 | 1,312, 1,326, 1,385 | 1,212, 770, 655 |

About 650 ms of each is the cold start, until the report is acknowledged.

Delegation did not help a reduced `recall.toml` with 60 users in 40 groups each: 2.5 s by commit and 2.8 s delegated, in one run each with a saturated load
generator. The committer's round trips are pure cost for a sibling with few groups. [recall.md](recall.md) has what did help, and [push-bytes.md](push-bytes.md) the growth of later commits.

## Repair

A malformed commit that covers Updates locks their proposers out with *new* leaves. The repair replaced only leaves from before the commit, and each proposer resynced
in an epoch of its own. It now starts from the tree after such a commit. A proposer waits for it unless the failure could come from a sibling's own Update.

A sibling that had already fallen back to its own commit still resynced, if the log reached it before the account's push: 2 of 70 test runs under load, and 20 of 20 with that
push withheld. It now takes its leaf's revocation count from the malformed commit's proposals.

## Invitations that were ignored

In `phones.toml`, users of 150 groups took 1.1 s, except that one or two large groups often took up to 2.6 s. A trace showed that their invited members gave up at once. Each lacked an
earlier commit, presumably one that waited in its connection's backlog, which an invitation overtakes. The member now fetches it. The maximum of ten users fell to 1.1 s.
