# Any help desk could approve the recovery of a lost account

**Found by** a model that read the code. Its fixer reproduced it.

**Symptom.** A restore lost the creation of Kofi's account, which a group still listed. A new holder of his name got the approval of another organization's help desk, and with it the account.

**Cause.** Such an account has no organization, so it accepted the approval of every help desk.

**Fix.** The approval stores the help desk's organization, and covers only a sign-in of that organization. It replaces no other organization's approval.
The help desk of an additional provider is refused at once, because its users cannot recover such an account. A new field of the command selects the rule, so older log entries apply as before.

**Open in 0.3.0, and [fixed since](../member-organizations.md).** If `[sign_in]` serves several organizations and gives the name to a user of another, that user's own help desk can approve. Nothing that survives has the owner's
organization: groups and credentials hold only the ID. Refusing every approval would lock the owner out for good, because the ID also blocks an enrolment.
A fix needs the organization in the groups' member rows, which would not cover the existing ones.

**Cost.** One more field in the command and the stored approval.

**Test.** `TestFaultForeignHelpDeskApprovesRecoveryOfALostAccount` and `TestFaultNewHolderInAnotherOrganizationRecoversALostAccount`.
