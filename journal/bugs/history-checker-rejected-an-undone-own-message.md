# The history checker rejected a gap over an undone user's own messages

- **Found by** a model tester of devices, in a run of `TestHeldHistories/no_node_faults`.
- **Symptom.** "C5 own messages need DeliverOwnMessages" for three messages in a gap. An undo had expelled their sender before its device downloaded them.
- **Cause.** The rule was wrong. An undo makes [all that is not downloaded](../../docs/undo.md#limits) a gap, and `EventGap` names records, whoever sent them.
- **Fix.** An own message may be in a gap if an undo hides that membership. An `EventMessage` for it is still a violation.
- **Cost.** None: only tests changed.
- **Test.** `TestCheckerTracesTheEarlierMembershipsOfAnUndoneUser`, which assigns a hidden message to the undone device.
