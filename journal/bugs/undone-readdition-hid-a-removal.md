# The undo of a second stolen device left a colleague out, with no "needs add"

**Found by** an independent model tester of the core, by reading.

**Symptom.** The laptop removed Bob, and the tablet added him again. The tablet's undo removed him, and the laptop's list still called its removal superseded.

**Cause.** The trace settled a removal at the next addition, whatever became of that.

**Fix.** The trace keeps the removal open, and decides by the user's memberships. It skips those that an undo covers from such an addition on. A leave, or a removal by a third device, still settles it.

**Cost.** The trace also reads that user's memberships, which was not measured.

**Test.** `TestFaultUndoneReadditionHidesARemoval` in `faulttest/history`.
