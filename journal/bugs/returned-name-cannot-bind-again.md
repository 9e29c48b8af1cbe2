# An account could not bind again after its name had returned

**Found by** an independent model tester of membership calls.

**Symptom.** A name passed to another subject and back. After `binding_version` was raised, the owner's `Revoke` was refused, and `Recover` reached the other account.

**Cause.** The mark of a reassigned name was cleared only by a rename.

**Fix.** Any sign-in of the owner clears it, and takes the name from its other holder as a rename does.

**Cost.** Not measured.

**Test.** `TestAccountBindsAgainAfterItsNameHasReturned` in `internal/e2e`.
