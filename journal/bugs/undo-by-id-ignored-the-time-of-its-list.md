# An undo by ID ignored the time of its list

- **Found by** an independent model tester of undo.
- **Symptom.** `changes --since T` and then `undo ID`, as documented, cost a colleague whom the thief had removed and added the unread messages from before the theft.
- **Cause.** The undo had no time, so it began at the owner's own addition of that colleague.
- **Fix.** An ID from a list with a time includes the time of the device's first listed entry in that group. An undo with no time uses the earliest, and refuses a mix of IDs with and without one.
- **Failed attempt.** With the list's own time in the ID, `--since 1h` gave new IDs on each call, and `TestHeldUndoCannotBeEvaded` failed.
- **Rejected.** Undoing only the latest addition lets a thief keep a membership readable by removing and adding the user.
- **Cost.** Such an ID has 14 bytes instead of 8. If neither the list nor the undo has a time, the service cannot tell the owner's additions from the thief's, and undoes both.
- **Test.** `TestFaultUndoByIDKeepsEarlierMembership`.
