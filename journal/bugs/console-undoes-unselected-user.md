# The console undid the addition of a user who was not selected

- **Found by** an independent model tester of the console.
- **Symptom.** After a failed undo, clearing one of two checkboxes selected that user instead.
- **Cause.** The selection was cleared without a redraw, and a checkbox toggled it whatever its own state.
- **Fix.** A checkbox sets the selection to its state. Only a change of the query clears it.
- **Cost.** None.
- **Test.** `TestConsole/*/selection_after_a_failed_undo`.
