# An undo without a time undid a superseded addition

- **Found by** an independent model tester of undo.
- **Symptom.** `UndoAllMembershipChanges` with a zero time cost a colleague, whom the owner had added and the thief removed, the unread messages.
- **Cause.** The fix for [ended memberships](ended-membership-evaded-the-undo.md) required a time of theft in the list, but not in the undo.
- **Fix.** Both use `listReadableRanges`.
- **Cost.** None.
- **Test.** `TestFaultUndoAllKeepsSupersededAddition`.
