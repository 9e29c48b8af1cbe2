# The console's "Undo all" skipped a group whose added user was already out

**Found by** an independent model tester of the clients, in Chromium.

**Symptom.** A user whom the thief had added gave an offline colleague a wrong Welcome, and was then removed by a member. After "Undo all since the theft" no repair
followed, and the colleague got a gap for each later message. `korvel admin undo --all` repaired the group.

**Cause.** The list showed that addition as superseded. The command sent such groups too, and the console did not.

**Fix.** With a time of theft, the service now lists an ended addition as undoable until it is undone, so every client selects it. That change was made for another
bug, since such a user could also still download the membership's messages.

**Cost.** None beyond that change.

**Test.** `TestFaultConsoleUndoAllOmitsRepair` failed in five of five runs before that change.
