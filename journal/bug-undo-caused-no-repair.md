# An undo caused no repair

Found by an independent model tester of revocation.

**Symptom.** A user whom the thief had added replaced an offline colleague's leaf with a wrong Welcome. After the undo, that colleague lost every message until returning.

**Cause.** Only a seal or a refresh put commits in doubt.

**Fix.** An undo does so for every commit of the users whom it removes.

**Cost.** The [repair](group-repair.md), if such a user has committed. One who has left before the undo still causes none, like any other member.

**Test.** `TestUndoRequiresTheRepairOfTheAddedUsersCommits`.
