# An ended membership evaded the undo

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After `undo --all`, a user whom the thief had added still downloaded messages, if the thief had removed that user or a restore had lost a second addition.
- **Cause.** Only the command that ended a membership marked its span. The ledger's replay marked it only if the undo's own removal still applied.
- **Fix.** The undo also marks former members. Each mark is in the ledger as a range of sequences, which a replay applies whatever became of the removal. With a time of theft,
  the addition is listed as undoable until then: otherwise the console offers no button, and the command prints that nothing is left.
- **Failed attempt.** Listing it so without a time of theft flags every former colleague whom the owner had added.
- **The same mistake elsewhere.** A rebuild replaces an expelled leaf, and `GetJoin` served that Welcome with its tree. It now serves only joins inside a readable span.
- **Cost.** A former member whose addition is undone by mistake gets a gap for unread messages. Group commands have rules version 4.
- **Test.** `TestUndoCoversAnEndedMembership`, `TestRestoreKeepsTheUndoOfARepeatedAddition`, `TestEndedMembershipIsUndoableWhileItIsReadable`,
  `TestUndoneUserGetsNoWelcomeForAReplacedLeaf`, `TestFaultRemovalByTheThiefEvadesTheUndo`, `TestFaultRestoreLosesTheUndoOfARepeatedAddition`.
