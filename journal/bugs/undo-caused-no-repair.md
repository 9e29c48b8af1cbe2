# An undo caused no repair

Found by an independent model tester of revocation.

**Symptom.** A user whom the thief had added replaced an offline colleague's leaf with a wrong Welcome. After the undo, that colleague lost every message until returning.

**Cause.** Only a seal or a refresh put commits in doubt.

**Fix.** An undo does so for every commit of the users whom it removes. Another tester then had the user leave first, so `undo --all` also covers the added users who are already out.

**Cost.** The [repair](../group-repair.md), if such a user has committed. An undo of selected changes does not cover a user who is already out.

**Test.** `TestUndoRequiresTheRepairOfTheAddedUsersCommits`.
