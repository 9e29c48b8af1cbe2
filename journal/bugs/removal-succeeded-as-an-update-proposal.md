# `RemoveMembers` succeeded and removed nobody

Found by an independent model tester of revocation.

**Symptom.** While ten colleagues were being revoked, 56 of 150 removals and 18 of 50 additions returned a position and had no effect.

**Cause.** A device with a stale leaf answered `submit_proposal` with an Update, whatever the call was. It then returned the commit that covered the Update.

**Fix.** Only a call that changes nothing but the own leaf may become a proposal. Any other commits again and gets a lease. The change came with [Replacements](../replacement.md).

**Cost.** Such a call needs its own commit. The delay was not measured.

**Test.** `TestRemovalIsNotReplacedByARequestedUpdateProposal`.
