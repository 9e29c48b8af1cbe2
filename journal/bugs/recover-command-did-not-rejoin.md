# `korvel device recover` exited before it had rejoined

**Found by** an independent model tester of membership calls.

**Symptom.** The command exited with 0 while the user had a leaf in at most 26 of the 150 groups that had evicted him.

**Cause.** It waited only for the revocations, and an eviction completes those.

**Fix.** It also calls `Sync`, and takes that much longer.

**Cost.** The time of that `Sync`, which was not measured.

**Test.** `TestRecoverCommandRejoinsEvictingGroups`. Without the fix the rejoins race the exit, so it failed in one of two runs.
