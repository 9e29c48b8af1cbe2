# Deactivating every member of a group never finished

Found by independent model testers of revocation and of the help desk.

**Symptom.** Both members of a conversation were deactivated while offline. Both revocations stayed pending for ever.

**Cause.** The service ended a membership without a commit only in a tree of one leaf.

**Fix.** After a deactivation or an undo, it ends all memberships if every remaining member is deactivated. An evicted user who rejoins must remove those leaves before the next message.
Ending each deactivated membership at once would report "done" while colleagues still have that leaf in their trees.

**Cost.** A deactivation reads the group's pending removals. Each new leader of an account repeats a pending deactivation's requests, which finishes one that was stuck in release 0.2.0.

**Test.** `TestLastDeactivatedMembersAreRemovedWithoutACommit` and `TestFaultDeactivationStaysPendingAfterTheUpgrade`.
