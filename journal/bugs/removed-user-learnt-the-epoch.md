# A removed user learnt the current epoch

Found by an independent model tester of membership calls.

**Symptom.** A user who was removed in epoch 1 sent an old commit with `invited`, and was told epoch 9.

**Cause.** The short conflict for an invited commit did not check the membership.

**Fix.** Only a member gets it. Others get the ordinary conflict, which ends with their membership.

**Cost.** One more check of the membership, not measured.

**Test.** `TestInvitedCommitTellsARemovedUserNoLaterEpoch`.
