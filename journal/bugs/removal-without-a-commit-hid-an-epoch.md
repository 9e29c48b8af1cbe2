# A removal without a commit hid the last epoch

Found by an independent model tester of recorded histories.

**Symptom.** A newly linked tablet reported a gap for a message that its user had sent just before leaving as the last member.

**Cause.** The span always ended one epoch before the group's, which is right only after a commit.

**Fix.** Without a commit it ends in the current epoch.

**Cost.** None.

**Test.** `TestLastMemberReadsTheEpochOfItsLeave`.
