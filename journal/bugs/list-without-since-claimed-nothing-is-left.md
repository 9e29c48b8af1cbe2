# Without `--since`, the list claimed that nothing is left to undo

**Found by** an independent model tester of the core.

**Symptom.** `undo ID` printed "Nothing is left to undo", although the list with the time of the theft still had an undoable addition.

**Cause.** Only a trace with that time examines memberships that have ended.

**Fix.** A list without `--since` that has a superseded addition asks for the time instead. Taking the time from the IDs would not do: it is that of one group's first change.

**Cost.** None.

**Test.** `TestListWithoutSinceWarnsOfEndedMemberships` in `cmd/korvel`.
