# A lost addition hid a membership from the undo

- **Found by** an independent model tester of undo.
- **Symptom.** After a restore had lost a colleague's addition of the same user, the thief's addition stayed "undoable" and no undo ended that user's access.
- **Cause.** The lost entry made the trace forget the user but not the change.
- **Fix.** It ends the range as [any later addition](later-addition-hid-a-membership-from-the-undo.md) does.
- **Cost.** None.
- **Test.** `TestFaultUndoAfterLostAddition`.
