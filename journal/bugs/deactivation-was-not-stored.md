# A deactivation was not stored

**Found by** an independent model tester of the clients.

**Symptom.** 89 of 120 devices that had returned `ErrDeactivated` opened again offline.

**Cause.** Only the session's callback stored it, and an application that closed on the error was faster.

**Fix.** The call that gets the refusal stores it, as for a revocation.

**Cost.** None.

**Test.** `TestDeactivationInAReplyIsStored`.
