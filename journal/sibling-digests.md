# Twelve digest mismatches between siblings

## Problem

A rehearsal of 47392c8 on separate machines reported different state digests for the siblings of 12 of 43 users (P4). Its histories were not
kept. 954b9f6 assumed a race in verification, but nothing showed that the siblings had not diverged.

## Evidence from that run

- Every group of all 43 users was verified. For each sibling, that check requires the probe to be decrypted, and the final authenticator to equal the
  one that other devices have for the same epoch. It allows commits after the sibling's cursor. The digest does not.
- Siblings recorded their digests, one after the other, from second 618 to 625. Two other workers drained their devices until second 623.
- The metrics of one node count 14 `get_group_info` and 14 `commit` requests between seconds 617 and 628. So devices resynced in about that interval.

## Reproduction

47392c8 with one sibling worker and one other worker, 500 users, and 12 revoked users, of whom 4 send malformed commits. The checker also printed each
group in which two siblings differed. One run each.

| Variant | Users with a mismatch |
|---|---|
| No change, with heavier traffic and the other worker overloaded | 0 |
| 16% of the background devices ignore pushes, so they find the malformed commit while they drain. Siblings record their digests within 0.3 s | 0 |
| The same with a round trip of 400 ms, so that siblings need 1.8 s | 12 of 12 |
| The same with only the barrier of 954b9f6 added | 0 |

In the third run, 62 pairs of user and group differed. In all 62, both siblings were at or past the probe and had the authenticator of their own
epoch. The sibling that recorded later was 1 to 4 epochs ahead, and the other worker had sent every commit in between. No pair differed at the same epoch.

## Conclusion

The siblings were compared at different epochs and did not diverge. Our first guess, that overload alone delays resyncs into the drain, did not
reproduce. We injected the missed pushes, and do not know why the rehearsal's devices were late. All 14 resyncs went through the one node with low request
counters, which suggests the restarted node's subscriptions.
