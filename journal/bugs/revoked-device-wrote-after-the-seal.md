# A revoked device's write applied after the seal

Found by independent model testers of revocation and of membership calls. A third found the case of the undone author.

**Symptom.** A stolen laptop's Add waited in a commit pause, and was accepted 1.7 s after the status said "sealed, 0 membership changes", so `undo --all` missed it.
A `leave` or `cancel_rejoin` on a stalled link applied after "done". A colleague's commit carried the Add of a user whom an undo had already removed.

**Cause.** Only the gateway checked the device, and the leader checked the leaf before its waits. An undo does not end the epoch, so a signed edit stayed valid.

**Fix.** A device's command names the device and the highest revocation count at which its gateway knew it to be active. `Apply` refuses it if the user's minimum
or leaf has a higher count, unless the seal lists the device. A refresh can overtake the seal and lists no device, so the refusal is `UNAVAILABLE`, and a sibling's retry passes.
The author of a carried edit must still be a member with a current leaf.

The session's existing count would not do. A push or the reply to a self-revocation raises it to the count of the device's own revocation before the session ends.

**Cost.** Two point reads and about 60 bytes for each commit. Neither was timed.

**Tests.** `internal/group/groupservice/writer_test.go`.
