# The skip budget hid a sibling's messages

**Found by** an independent model tester of the fixes for devices.

**Symptom.** After four messages of a thief and a restart of the phone, a colleague read none of the phone's next ten.

**Cause.** Budgets are only in memory. The phone followed a jump that the colleague, whose budget the thief had emptied, refused.

**Fix.** After an unreadable message of its own user in the current epoch, a device commits before it sends.

**Cost.** One commit for each epoch with such a message.

**Test.** `TestSendCommitsAfterAnUnreadableMessageOfItsUser`.
