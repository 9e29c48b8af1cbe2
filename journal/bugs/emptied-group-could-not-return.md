# A group that a thief had emptied could not return

Found by an earlier model review of release 0.2.0.

**Symptom.** The thief removed everybody and left. Neither an undo nor a restore brought the group back.

**Cause.** Only a member can add a user, and none was left.

**Fix.** An undo with a time lets the removed users rejoin by external commit ([undo.md](../undo.md#an-emptied-group)).

**Cost.** One external commit for each user who rejoins. Its time was not measured.

**Test.** `internal/e2e/emptied_group_test.go`.
