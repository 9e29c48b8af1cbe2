# The console's review failed on one change that needs a member

**Found by** an independent model tester of the clients, in Chromium.

**Symptom.** If the help desk's list had a change in the state `needs administrator`, "Review and undo" showed nothing and no error. The thief's accomplices in other groups could
only be undone on the command line, whose advice for that change was to ask the help desk.

**Cause.** The fix that confined the help desk's undo gave it a state for which the console had no label. The exception ended the panel's polling.

**Fix.** The state has a label, and the advice says when the help desk can act. An exception while a panel renders is shown like a failed request, and the panel polls on.

**Cost.** None.

**Test.** `TestFaultConsoleReviewsBesideAChangeThatNeedsAMember`.
