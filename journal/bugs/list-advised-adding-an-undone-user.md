# A list advised adding the thief's accomplice again

**Found by** an independent model tester, who reviewed the tracing of an added user's undo.

**Symptom.** Alice's laptop had added Bob, who undid a thief's addition of Mallory. Without `--since`, the laptop's list said that a member must add Mallory again.

**Cause.** Bob's undo counted as his removal of Mallory, and without a time of theft every traced removal of an added user needed an add.

**Fix.** An undo's removal of an added user is superseded, as it is with a time of theft. An earlier removal of that user keeps its state.

**Cost.** None.

**Test.** `TestFaultListAdvisesAddingAnUndoneUser` in `faulttest/history`.
