# A group that the thief had left was never told of the revocation

**Found by** an independent model tester of the core.

**Symptom.** A thief gave an offline member a wrong Welcome and left. If the account's leader changed before it had reached that group's shard, no repair ever happened, and the member
lost every later message. Without the change of leader, the member lost the messages that were sent between `done` and that call.

**Cause.** Only a goroutine of the leader knew that the former groups were still to be told. A new leader resumes only the revocations that are not done.

**Fix.** The revocation of a user who has ever had a group sets `Account.first_unnotified_count`, and is not done until the sealer has cleared that. So each new leader repeats the work.
Without former groups, the seal's last entry clears it. Both lists of groups come from one snapshot, and the shards are called concurrently.
A new field of the command selects the rule, so earlier log entries and the ledger's are applied as before.

**Cost.** `done` waits for the record of the seal, and with former groups for their shards and one more write. With the link between the two leaders cut, it took 9 s instead of 0.02 to 1.8 s (two runs each).
The acknowledgement and `sealed` do not wait, so a message between `sealed` and `done` can still be a gap for such a member.

**A second trigger.** If the user was added again before the sealer read the account, the group was neither stale nor former. Groups with a new leaf are now told too, while the count is unnotified.
That repeats the call for the groups that were refreshed before a change of leader.

**After a restore.** A replayed revocation set no count if the backup preceded the user's first group, and the restored account lacked each group that was joined and left since the backup.
A rolled-back account now stores those removals, and the restore seals every group of an account that has had a revocation, which costs one row read and written for each.
An account whose creation is lost first stored only the removals that were reported after its first membership, so the order of the shards' reports decided which former groups were told.
A removal now proves the account as a membership does. A user who had left every group therefore needs an approval too; before, anybody with that name could enrol under the former member's ID.

**Tests.** `TestRevocationIsDoneOnlyAfterFormerGroupsAreTold`, `TestRestoreTellsAFormerGroupOfAReplayedRevocation`, `TestRestoreTellsTheFormerGroupsOfAnAccountWhoseCreationIsLost` and `TestFaultLeaderChangeLosesTheRepairOfAFormerGroup`.
