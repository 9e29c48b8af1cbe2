# The help desk was refused while devices reconnected

**Found by** an independent model tester of the clients.

**Symptom.** With 2,000 clients waiting for handshakes, 18 of 60 `korvel admin revoke` commands failed.

**Cause.** Only devices marked their connections as urgent.

**Fix.** `korvel admin` does so too.

**Cost.** It shares the small reserve for urgent handshakes.

**Test.** `TestAdminConnectionsAreUrgent`.
