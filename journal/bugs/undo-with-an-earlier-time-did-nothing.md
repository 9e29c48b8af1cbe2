# A second undo with an earlier time did nothing

- **Found by** an independent model tester of undo.
- **Symptom.** The list said "undone", and a user whom the thief had added twice decrypted a message of the first membership.
- **Cause.** The trace looked only at the user's latest span.
- **Fix.** It looks for any readable span from the first addition on, in archived rows too. The undo marks those rows as well.
- **Cost.** The list and the undo also read archived rows, which was not measured.
- **Test.** `TestFaultUndoWithEarlierTime`.
