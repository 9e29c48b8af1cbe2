# RemoveMembers refused name#1

- **Found by** an independent model tester, as a lead.
- **Symptom.** `AddMembers` accepted `ama#1`, and `RemoveMembers` returned `ErrNotMember` for it.
- **Cause.** The first holder's ID has no number, and the device compared only IDs.
- **Fix.** A reader's ID also matches with `#1` appended.
- **Cost.** None.
- **Test.** `TestRemovalAcceptsTheNumberOfAFirstHolder`.
