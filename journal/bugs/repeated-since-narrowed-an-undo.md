# A repeated relative `--since` narrowed an undo

**Found by** an independent model tester of the clients.

**Symptom.** `undo ID --since 14s` after `changes --since 14s` left out an addition that the list had covered, and the added user then read a message.
`undo ID` without `--since` printed "Nothing is left to undo" although the list for the ID's time had undoable changes.

**Cause.** `ResolveTheftTime` preferred the request's time to the IDs' times, and an age means a later time at each command. The final list ignored the IDs' times.

**Fix.** The service and the command use the earliest of all those times. Without `--since`, the command prints the full list, with the states for the IDs' time.
The list for that time alone would be wrong: an ID has the time of its own group's first change, which can follow the thief's changes in other groups.

**Cost.** One more list for an undo by ID without `--since`.

**Tests.** `TestFaultRepeatedRelativeSinceNarrowsTheUndo` and `TestFaultUndoByIDOmitsUndoableChanges` in `faulttest/connectors`, and `TestTheftTimeIsTheEarliestOfSinceAndTheIDs`.
