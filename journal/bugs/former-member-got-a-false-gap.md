# A former member got a false gap

- **Found by** an independent model tester of the core.
- **Symptom.** After a restore, a device reported `EventGap` and `EventRestored` for a group from which its user had been removed. The commit that removed an undone user's leaf also gave a gap.
- **Cause.** The device took each later `REMOVED` entry of the index for the end of an eviction.
- **Fix.** It asks the group, whose `FetchResponse` has `eviction_end_sequence`. Without unread records, the cursor advances with no event.
- **Cost.** One fetch for each such entry. An eviction that release 0.2.0 has ended has no such sequence, and gives no gap after its `EventRemoved`.
- **Test.** `TestFaultRestoreGivesAFormerMemberAGap`.
