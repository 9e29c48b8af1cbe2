# A rebuild removed members whom an undo had reinstated

**Found by** an independent model tester of the operator's tools, before that undo was released.

**Symptom.** After a restore, colleagues who had rejoined an emptied group were removed for good, in 3 of 4 runs.

**Cause.** The rebuilder read the list of leftover leaves once, and repeated its Remove after losing the epoch to one of those users' rejoins.

**Fix.** It reads the list again for each epoch.

**Cost.** One more read for each epoch that a rebuild loses.

**Test.** `TestRebuildDoesNotRemoveAReinstatedUserWhoRejoinsMeanwhile` in `internal/e2e`.
