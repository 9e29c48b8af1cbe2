# The console undid changes with the previous time of theft

- **Found by** an independent model tester of the console.
- **Symptom.** While a node was slow, "Undo all" used the time from before a correction, and removed a legitimate member.
- **Cause.** The previous list's buttons stayed until the new list arrived.
- **Fix.** A change of the query removes the list at once.
- **Cost.** The list is blank while it loads.
- **Test.** `TestConsole/*/undo_with_the_previous_time`.
