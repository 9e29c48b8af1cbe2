# A repeated undo expelled a colleague

- **Found by** an independent model tester of undo.
- **Symptom.** The thief removed, added and removed a colleague, and left. The first `undo --all` let the colleague rejoin, and the second expelled that colleague.
- **Cause.** The trace attributed the reinstated membership to the thief's addition.
- **Fix.** If the device's own undo reverses a removal that preceded the addition, the trace of that user ends. The undo of another device still ends none, so an accomplice cannot use one to evade the trace.
- **Cost.** None.
- **Test.** `TestFaultRepeatedUndoExpelsAColleague`.
