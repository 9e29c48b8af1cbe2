# A numbered user cannot recover an account whose creation is lost (open)

- **Found by** an independent model tester of sign-in.
- **Symptom.** An unsafe recovery without the ledger loses the creation of `kofi#2`, whom a group still lists. `Recover` says to enrol, and `Enrol` returns `PERMISSION_DENIED`.
  A user of an `[[additional_sign_in]]` provider can enrol, but gets a new ID with no groups.
- **Cause**, by reading. The account is recreated with only its ID, which then counts as its name. `awaitsBinding` requires a token of `[sign_in]` with that name.
- **Why it is open.** Nothing that survives has the owner's name, subject or provider. A wider match could give the groups to another person, and changes how account commands are applied.
  A fix needs an approval by which the help desk binds a sign-in to an ID. It was not attempted.
  Matching the ID without its number would let any holder of the name ask for it, and an ID has a number because that name has had several holders, perhaps in several organizations.
- **Cost.** None: there is no fix.
- **Test.** `TestFaultLostAccountOfANumberedUserIsUnrecoverable`, an expected failure. It does not cover the additional provider.
