# The help desk of `default` can deactivate a lost account

**Found by** a model that read the code. Another reproduced it.

**Symptom.** A restore lost the creation of the account of a user of `home`, whom a group still listed. An administrator of `default` deactivated it, and saw its device list, which holds only a placeholder.

**Cause.** An account without an organization counts as one of `default`, as those of release 0.1.0 must.

**Not fixed in 0.3.0.** [Nothing that survives](foreign-help-desk-approved-a-lost-account.md) has the owner's organization. Refusing every help desk would leave a deployment with one organization unable to deactivate such a user,
and admitting every one widens the bug. Neither was built.

**Fix.** Groups now [record the organization](../member-organizations.md). Joins of 0.3.0 have none. For such an account, every help desk is now refused if the providers can sign in
several organizations. The owner is not locked out, because an operator may approve that recovery, and no other. The help desk of `default` still sees the ID in its list.

**Tests.** `TestFaultDefaultHelpDeskDeactivatesALostAccount`, and the same with `OfTheThirdRelease`.
