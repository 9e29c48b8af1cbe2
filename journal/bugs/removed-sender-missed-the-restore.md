# A removed sender missed the restore that lost its message

- **Found by** an independent model tester of the fixes to groups.
- **Symptom.** A member sent a message after the backup and was then removed. After the restore, its device reported no `EventRestored`.
- **Cause.** [An earlier fix](former-member-got-a-false-gap.md) dropped a former member's events if the membership ended at or before the cursor. An end before the cursor can mean that applied records are lost.
- **Fix.** Events are dropped only if the membership ends exactly at the cursor.
- **Cost.** A former member whose cursor has passed its membership, as after an earlier restore, gets `EventRestored` although it may have lost nothing. It gets no gap.
- **Test.** `TestFaultRemovedSenderMissesTheRestore`.
