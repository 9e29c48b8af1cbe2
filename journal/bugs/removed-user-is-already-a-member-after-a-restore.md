# After a restore, a removed user was "already a member"

**Found by** an independent model tester of the operator's tools.

**Symptom.** `ListMembers` had a user whose removal the resume had repeated, and `AddMembers` refused that user.

**Cause.** The leaf stays until the rebuild, which was due with the group's next commit. A resync or a refresh made that commit without a rebuild.

**Fix.** Such a `RESTORE` record starts a task of its own. That task does not survive a disconnection, so an Add that finds a leaf in a restored group also finishes the rebuild first.

**Cost.** Such a group is rebuilt at once, even if it is idle. That load was not measured.

**Test.** `TestUserWhoseRemovalARestoreRepeatedCanBeAddedAgain` in `internal/e2e`.
