# A gap ended one record early

Found by an independent model tester of membership calls, and the missing gap by an earlier model review of release 0.2.0.

**Symptom.** An evicted user was removed. The last message was neither delivered nor in a gap. If the user was added again, an offline device reported no gap at all.

**Cause.** A removal without a commit has the sequence of the last message, which the device took for a commit. The span did not record the end of the eviction.

**Fix.** The gap includes that record, and `get_join` names the end of the eviction.

**Cost.** One more field in the reply to `get_join`.

**Test.** `TestDeviceWithoutSecretsReportsTheLastMessageBeforeItsRemovalAsAGap` and `TestEvictedUserWhoIsRemovedAndAddedAgainReportsAGap`.
