# Generation jumps blocked a group's senders

**Found by** an independent model tester of limits and bad input.

**Symptom.** A stolen laptop sent 40,000 undecryptable messages (4 MB) that named generation 16,384. Every member needed an estimated
6 to 9 minutes to read them, and could not send meanwhile.

**Cause.** A receiver derives all skipped generations before it can authenticate a message, and did so for each of them.

**Fix.** Each submitting user has a token bucket of skipped generations in each group. A message that exceeds it is a gap.
Caching the derived chain would not help against jumps in other leaves' ratchets, or against valid messages that each jump further.
A sibling commits before it sends if its user has sent an undecryptable message, or a jump in a past epoch. That gives the user new tokens at every member.
It first committed only when its own copy of the bucket ran low. Another model tester showed that a restart refills only that copy, so a colleague lost all 10 of the sibling's messages.

**Cost.** A client other than the SDK loses messages if it skips over 32 generations for each message that it sends, beyond 32,768.
The buckets are in memory, so a thief still gets two jumps in each group, and 2,048 generations for each commit.

**Test.** `TestReceiverStopsFollowingTheGenerationJumpsOfOneUser` and `TestSiblingCommitsAfterOneUndecryptableJumpOfItsUser` in `internal/deviceengine`.
