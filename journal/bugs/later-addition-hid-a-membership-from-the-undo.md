# A later addition hid a membership from the undo

- **Found by** an independent model tester of undo.
- **Symptom.** Two stolen devices added the same user in turn. After both undos, that user decrypted a message of the first membership.
- **Cause.** An addition by another device made the trace forget the earlier one, although it grants nothing of that membership.
- **Fix.** The trace keeps such memberships as ranges of sequences, and `SuspectCommits` undoes ranges. The later membership stays.
- **Cost.** A user whom a colleague has added again gets a gap for the unread messages of the membership that the thief granted.
- **Test.** `TestFaultUndoOfTwoDevices`, `TestUndoCoversAMembershipBeforeAColleaguesAddition`.
