# An undone user was "already a member"

- **Found by** an independent model tester of the core.
- **Symptom.** `AddMembers` returned `ErrAlreadyMember` for a user whom an undo had removed.
- **Cause.** The device looked only at the leaf, whose removal nobody had committed yet.
- **Fix.** If the service has proposed that removal, the call commits it first. That also covers a pending leave.
- **Cost.** One more commit in that call.
- **Test.** `TestFaultUndoneUserIsAlreadyAMember`.
