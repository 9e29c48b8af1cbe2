# A name's new holder could recover an unbound account

**Found by** a model, in tests and reviews of release 0.2.0.

**Symptom.** After `binding_version` was raised, another subject with the same address called `Recover`, and got the account and its groups.

**Cause.** An unbound account bound to the first token with its name. So did accounts of 0.1.0, and those that a restore had rebuilt from their groups.

**Fix.** Such a recovery needs the approval of an active device or the help desk. That alone would not do, because a mere link request bound the account too.
The request now only stores its sign-in, and the sibling's commit binds. An account that a restore has rebuilt has no organization, which was [another bug](foreign-help-desk-approved-a-lost-account.md).
A name that is the subject at the original provider cannot change hands, and needs no approval. A new field of the command selects these rules, so older log entries apply as before.

**Cost.** The owner of an unbound account who has no device left needs the help desk, which must use the command line: the console offers approvals only during a hold.

**Test.** `TestFaultNewHolderOfANameRecoversAnUnboundAccount`, `TestUnboundAccountBindsOnlyWithApproval` and `TestHelpDeskApprovesRecoveryOfAnAccountWhoseCreationIsLost`.
