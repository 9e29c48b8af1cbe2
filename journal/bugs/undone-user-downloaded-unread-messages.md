# An undone user could still download unread messages

Found by an independent model tester of the help desk.

**Symptom.** A user whom the thief had added first connected after the undo, fetched the Welcome and decrypted an earlier message.

**Cause.** The service treated an undo like any removal, after which a user may still read the ended membership.

**Fix.** The undo marks the membership's span. No record, join, tree or deposit of it is served, also after a restore has repeated the undo.
The first attempt marked only the last span, and another tester had the thief add the user twice. The mark now starts at the first addition through the device.
Marking every span would let a thief destroy a colleague's unread messages, by removing and adding that colleague.

**Cost.** A colleague whose addition is undone by mistake gets a gap for unread messages. Undos by release 0.2.0 have no mark.

**Test.** `TestUndoneUserReadsNothingOfThatMembership` and `TestUndoCoversEachAdditionByTheDeviceAndNoEarlierOne`.
