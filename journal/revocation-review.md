# The review of a revocation

**Problem.** In 0.3.0 a device that the stolen one had approved, and a user whom it had added, read on after `done`. The status counted the
additions and did not mention the device. The owner had to know of both, and then sign in once for each revocation and once more for the undo.

**Chosen.** The review is computed at each read, from `approved_by` in the device rows and from the groups' change logs. Neither is bounded by count, so
nothing can be displaced. Only decisions are stored, one for each device and one for the help desk. Devices of earlier releases get their approver from the audit log.

| Option | Why not |
|---|---|
| Revoke the approved devices with the stolen one | It usually approved the owner's phone |
| Store the list in the status at the report | It needs every group shard before the lockout, a bound, and updates when added users add others |
| Read the approvers from the audit log only | A thief who can sign in can lengthen it without limit, by alternating recovery approvals |
| One decision for everybody, by any device with a fresh sign-in | A thief who has linked a device has passed a sign-in, so can pass another |
| Only the reporter, or the oldest active device, decides for everybody | The thief's device can report the laptop first. If the owner had only the laptop, the log is that of an honest phone: approved by the laptop, reports it, decides |
| The service compares a digest of the list before it closes | The decider is trusted anyway. After the acknowledgement only kept entries can add others, so the client's own comparison is as strong |
| Reuse the `REVOKE` and `UNDO` tokens | Each binds the revocation count, which the first revocation raises: one sign-in for each device |
| List the additions of active approved devices too | They are mostly the owner's phone's, and a thief could read them through the review of a retired device |

**Cost.** In the usual case, where the laptop has approved the phone, the help desk still sees an open review after the owner's decision, with that decision beside it.
A detailed status makes one more call to each group shard for each revoked device of the list, beside the count and within the same 2 s. No step of the revocation waits for it, but `WatchRevocation` of the SDK returns that much later.
For a laptop that had added 2,500 users to 500 groups, on a shared and busy machine, such a status took 52 ms (median of 5, maximum 194), and the help desk's whole list 186 ms (maximum 419).

**Wrong guess.** At first a decision counted if its device was outside the reviewed device's subtree. A thief with two linked devices could then add a user from one, revoke
that one, and close its review from the other. Now any revoked approver confines a decision. So does a later recovery, which needs only the sign-in that a link needs too.

**A hidden entry.** A thief's second device can leave a group, after which the owner sees no change there. The list then says that it needs an administrator, and the owner's call does not close it.

**Open.** An addition leaves the list with the change log, after the retention, even if nobody has decided.

**Tests.** `review_test.go` in `internal/e2e` and `internal/account`, and the scenario "review" of `TestConsole`.

## A recovery hid the thief's device
A tester recovered the account with the thief's sign-in instead of linking. That device had no approver, so the laptop's review was empty and closed while it read on.
A recovery without an approval now counts as a link by each device that was revoked before or by it. Listing every later recovery was rejected, because the help desk's own approval would reopen its review.
Revocation counts order the two, since times come from different leaders' clocks. Recoveries before 0.4.0 have no such mark.
