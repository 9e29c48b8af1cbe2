# An accomplice rejoined after the undo

- **Found by** an independent model tester of the core.
- **Symptom.** An added user emptied the group and left. After the help desk's undo, that user undid the own leave and read new messages.
- **Cause.** No reinstated user counted as a remaining member, so the group stayed emptied. The undo also left the rights of a former member.
- **Fix.** A reinstatement names its device, and only that device's list discounts its users. A user whose last membership is undone needs an administrator.
- **Cost.** After another device's undo, or one from before the upgrade, a reinstated user must add the rest.
- **Test.** `TestAddedUserCannotUndoTheOwnLeaveAfterAnUndo`, `TestFaultAccompliceRejoinsAfterTheUndo`.
