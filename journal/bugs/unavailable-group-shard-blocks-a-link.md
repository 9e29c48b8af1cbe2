# An unavailable group shard blocks a link (open)

- **Found by** an independent model tester of the fixes to groups.
- **Symptom.** While the shard of one of the user's groups is down, `ApproveLink` waits until its deadline. No data is lost.
- **Cause.** `endUnreportedEvictions` reads every group's log before and after the inner commit.
- **Why it is open.** Only that log shows an eviction that the account has not heard of. If the approver skipped the group, that eviction's deposits would omit the new device, which would lose those messages.
  A fix needs an intent in the account for each eviction. It was not attempted.
- **Cost.** None: there is no fix.
- **Test.** `TestFaultUnavailableGroupShardBlocksALink`, an expected failure.
