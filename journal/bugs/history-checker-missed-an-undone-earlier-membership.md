# The history checker missed the cause of a gap in an earlier membership

- **Found by** a model developer, in a run of `TestHeldHistories/three_nodes`.
- **Symptom.** A device that had been off for a minute reported 22 messages as a gap, for which the checker knew no cause.
- **Cause.** A revoked device, and a user whom it had added, had added that user three times. The undo hides everything [from the first of those additions](../../docs/undo.md#limits), and the checker expected only the last membership to be hidden.
- **Fix.** The checker traces each membership to the device from the log. A gap in one that somebody else granted, or in any before it, is still a violation.
- **Cost.** None: only tests changed.
- **Test.** `TestCheckerTracesTheEarlierMembershipsOfAnUndoneUser`.
