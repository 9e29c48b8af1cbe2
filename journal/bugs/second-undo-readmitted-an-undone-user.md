# The undo of a second stolen device readmitted the accomplice

**Found by** an independent model tester of the core.

**Symptom.** The tablet added Mallory, and the laptop emptied the group. After the undo of the tablet, that of the laptop let her rejoin, and she read new messages.

**Cause.** The laptop's trace starts after her addition, and took her for a colleague.

**Fix.** A removal is superseded if an undo covers the membership that the user had before any addition through the traced device. Testing the latest membership instead would
exclude a colleague whom the thief had removed and added again.

**Cost.** The trace also reads the removed user's memberships, which was not measured.

**Test.** `TestFaultUndoReinstatesAnUndoneUser` in `faulttest/history`.
