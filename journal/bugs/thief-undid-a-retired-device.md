# A thief removed colleagues by undoing a retired device

**Found by** two independent model testers, of the core and of the clients.

**Symptom.** Kofi had replaced a phone within 30 days. The thief undid that phone's additions from the stolen laptop. The colleagues were expelled and lost their
unread messages, and the laptop's list of changes was empty.

**Cause.** An undo needed only a revoked device, on the assumption that a thief has none.

**Fix.** A device's undo needs a fresh sign-in, with the action `UNDO`. Listing the removals under the laptop would not have returned the unread messages.

**Cost.** The owner signs in once more. The SDK of 0.2.0 can no longer undo.

**Test.** `TestUndoByADeviceNeedsTheOwnersSignIn` in `internal/e2e`.
