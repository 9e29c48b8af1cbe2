# The undo of an ended membership had no audit entry

- **Found by** an independent model tester of undo.
- **Symptom.** `korvel admin audit` lacked the undo of an added user who was already removed.
- **Cause.** `SuspectCommits` carried no undo report.
- **Fix.** It queues one. The report has its own `undo_id`, because the account keeps one list of removed users for each.
- **Cost.** One more report and audit entry for such an undo.
- **Test.** `TestFaultUndoOfEndedMembershipByID`.
