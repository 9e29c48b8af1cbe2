# The history checker judged calls by a truncated log

- **Found by** an independent model tester, in 2 of 4 runs of `TestHeldHistories/gateways`.
- **Symptom.** True answers violated "ErrAlreadyMember is true" and "ErrNotMember is true".
- **Cause.** An undo ended every remaining membership of a group, so nobody could fetch its records after sequence 40. Calls up to sequence 118 were compared with the members at 40.
- **Fix.** The checker continues such a log with the membership events of the devices that had verified the hidden commits, and applies both rules to those members.
  No event shows a proposal, so a leave there counts as pending from its call until its commit.
- **Rejected.** Skipping those calls would have switched both rules off for that group. Replaying the hidden records needs the service's proposals, and the history lacks most pushes.
- **Also.** A commit that only removes an evicted user must now give an event too.
- **Cost.** None: only tests changed.
- **Test.** `TestCheckerFollowsTheMembersOfAHiddenEnd`, which also plants three wrong answers in the hidden end.
