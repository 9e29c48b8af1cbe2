# A shared name invited the wrong organization's user

- **Found by** an independent model tester of the connectors.
- **Symptom.** A deactivated colleague's name invited a partner's namesake, and a partner's ID invited a colleague.
- **Cause.** The precedence of active and own users overrode a match by ID.
- **Fix.** `SelectNamedUser` refuses a name that is the ID of a user of another organization than the selected one.
- **Cost.** Such callers must write `NAME#1` or `NAME#2`.
- **Test.** `TestIDNeverSelectsUserOfAnotherOrganization`, `TestFaultPartnerIDInvitesNamesake`, `TestFaultDeactivatedColleagueNameInvitesPartner`.
