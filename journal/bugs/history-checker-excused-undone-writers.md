# The history checker excused every lost write of an undone user

- **Found by** an independent model tester of the fixes to groups, who planted defects in real histories.
- **Symptom.** An acknowledged write that the log lacked gave no violation if an undo later removed its sender. It also disabled the group's chain and delivery rules.
- **Cause.** An undo hides records from the undone user. The checker assumed that it hid them from all members.
- **Fix.** A record may be missing only if the log before it leaves no member who can fetch it. A log with a hidden end is checked up to that end.
- **False alarms.** A retry is dated by its first copy. A carried addition belongs to its signer, not to its committer.
- **Limit.** A log with hidden records in its middle cannot be replayed, so its chain and delivery rules do not run.
- **Cost.** None: only tests changed.
- **Test.** `TestCheckerDetectsLostWriteOfAnUndoneUser`.
