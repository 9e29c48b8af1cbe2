# A leave was forgotten when its proposal expired

Found by an independent model tester of the SDK.

**Symptom.** A user left while the only colleague was offline for longer than the retention period, and stayed a member afterwards.

**Cause.** The service repeats its proposals only after a commit, and retention had deleted the only copy.

**Fix.** A device now [commits after expired records](message-keys-reused-after-expiry.md), so the service repeats the proposal. The returning device's first message can still precede the leave's commit.

**Cost.** None beyond that commit.

**Test.** `TestLeaveIsCommittedAfterItsProposalHasExpired`.
