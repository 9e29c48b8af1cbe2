# A revoked device's undo applied after the acknowledgement

**Found by** an independent model tester of the core.

**Symptom.** A partition of 2 s held the laptop's undo between the account's leader and the group's. It removed a member after the laptop's revocation was done.

**Cause.** The commands of an undo named no writer, so the seal did not stop them.

**Fix.** They name the requesting device, like every other write. A seal reaches only the shards of the user's groups, so an undo in a group that the user has left can still apply late.
That takes the owner's [fresh sign-in](thief-undid-a-retired-device.md) for that undo, from before the report.

**Cost.** The commands of an undo also carry the device.

**Test.** `TestFaultUndoInFlightAppliesAfterTheAcknowledgement` in `faulttest/history`.
