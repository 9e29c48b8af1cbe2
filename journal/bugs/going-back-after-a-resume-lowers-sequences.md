# Going back to 0.2.0 after a resume lowers the sequences (open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** 0.3.0 had resumed a restore, and the operator then went back. Devices that had followed the resume failed with "head of group … is …, but sequence … exists".

**Cause.** 0.2.0 counts incarnations in hours, and 0.3.0 in periods of 5 s, so the resume of 0.2.0 starts below the devices' cursors.

**No fix.** Both programs involved are those of 0.2.0, and 0.3.0 needs the shorter period so that [no incarnation is used twice](../restore.md). The procedure now states the condition.

**Cost.** None: there is no fix.

**Test.** `TestFaultGoingBackAfterARestoreLowersSequences` in `faulttest/operator`, an expected failure.
