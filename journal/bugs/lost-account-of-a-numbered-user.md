# A numbered user could not recover an account whose creation is lost

- **Found by** an independent model tester of sign-in.
- **Symptom.** An unsafe recovery without the ledger loses the creation of `kofi#2`, whom a group still lists. `Recover` says to enrol, and `Enrol` returns `PERMISSION_DENIED`.
  A user of an `[[additional_sign_in]]` provider can enrol, but gets a new ID with no groups.
- **Cause**, by reading. The account is recreated with only its ID, which then counts as its name. `awaitsBinding` requires a token of `[sign_in]` with that name.
- **Fix.** A sign-in that owns no account may ask for a lost one whose ID is its name, with any number. `Recover` selects the first unused number, and takes another as `Config.User`.
  That recovery always needs the approval of the recorded organization's help desk, or of an operator if none is recorded. A new field of the command selects the rule.
- **Wrong guess.** We had feared that any holder of the name could then ask for the account. That was already so for an ID without a number, and the approval is the guard in both cases.
- **What remains.** A user who was renamed since the enrolment must get the old name back for the recovery. Until the recovery, a further holder of the name cannot enrol.
- **Tests.** `TestFaultLostAccountOfANumberedUserIsUnrecoverable` and `TestFaultLostAccountOfAnAdditionalProviderIsUnrecoverable`.
