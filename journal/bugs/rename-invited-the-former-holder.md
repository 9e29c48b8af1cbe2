# After a rename, an address invited its former holder

- **Found by** an independent model tester of the connectors.
- **Symptom.** An employee was renamed to a contractor's address. `AddMembers` of that address added the contractor, who decrypted the next message.
- **Cause.** Only an enrolment marked the former holder, and the claim of a KeyPackage relied on that mark.
- **Fix.** A sign-in under a new name marks it too (`internal/account/accountservice/former_holders.go`), so the address is refused as ambiguous.
  A revocation does that in the background.
- **Cost.** The first link after a rename reads every account shard.
- **Test.** `TestHelpDeskRefusesAnAddressToWhichAnotherUserWasRenamed`, `TestFaultRenameOntoUsedNameInvitesFormerHolder`.
