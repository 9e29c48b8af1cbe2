# An added user hid removals in an undo of their own

**Found by** an independent model tester of the clients.

**Symptom.** Mallory, whom the thief had added, removed Kofi and added him again. She then revoked and undid that device, which expelled him. The stolen laptop's list said
"Nothing is left to undo", and no command brought the group back.

**Cause.** The change log named no author for the removals of an undo, so no trace included them.

**Fix.** The entry has `undoing_actor`, and a trace counts it if that user entered through the device. Older commands have no actor, and are applied as before.

**Cost.** One more field in an undo's command and change log entry.

**Test.** `TestFaultAccompliceRemovesOwnerUnlisted` in `faulttest/connectors`.
