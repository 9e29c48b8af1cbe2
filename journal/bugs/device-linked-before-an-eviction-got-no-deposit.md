# A device linked just before a repair's eviction got no deposit

Found by an independent model tester of revocation.

**Symptom.** A repair proposed to evict a user, who then linked a tablet. The tablet had a gap for the messages after the eviction.

**Cause.** The group copied the device list when it proposed, and the account announces a link only to groups that have evicted the user or have a stale leaf.

**Fix.** The leader reads the list again for the commit. A seal after the eviction's report would lose the race against the committer's first message.

**Cost.** That commit needs the account shards of the users whom it evicts. A link between that read and the report needed [another fix](link-missed-an-unreported-eviction.md).

**Test.** `TestDeviceLinkedAfterTheProposalOfAnEvictionGetsTheDeposit`.
