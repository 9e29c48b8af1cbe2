# An undo reversed a colleague's leave

- **Found by** an independent model tester of the core.
- **Symptom.** A thief removed a user whose leave awaited a commit. The undo let that user rejoin.
- **Cause.** The leave preceded the device's first entry, where the trace starts.
- **Fix.** The removal's entry lists the users who had asked to leave, and their removals are superseded. Omitting them would hide that a colleague has removed the owner.
- **Cost.** One more field in a removal's entry.
- **Test.** `TestUndoReinstatesNoUserWhoHadAskedToLeave`, `TestFaultUndoReversesAColleaguesLeave`.
