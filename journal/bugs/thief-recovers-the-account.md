# A thief recovered the account with a saved password

**Found by** models that examined release 0.2.0.

**Symptom.** After the revocation, `recover` on the stolen laptop took all groups and revoked the phone.

**Cause.** A recovery needed only a sign-in.

**Fix.** For 7 days after a report it also needs [approval](../recovery-approval.md).

**Cost.** In those 7 days, an owner with no device needs the help desk.

**Test.** `TestRecoveryAfterATheftNeedsASiblingsApproval` in `internal/e2e`.
