# A change of leader lost an old wake (partly open)

**Found by** a model developer, by reading.

**Symptom.** A wake that had waited over 50 s, for the webhook or an account shard, was never posted if the shard's leader changed.

**Cause.** Only the leader knows which wakes are unconfirmed. The other replicas remember the activity of the last `wake_interval` plus 20 s.
An account shard's leader handed its wakes over, but a group shard's did not.

**Fix.** A group shard's leader gives its failed and running reports to the next one, as an account shard's does. That costs up to 1 s at the end of a leadership.

**Open.** A crash still loses such a wake. Followers would need a replicated record of what was posted, which [the design](../wake-hook.md) avoids, and none was tried.
The message is not lost: the next one wakes the device. A revocation's wake is derived from the stored state, and is not affected.

**Tests.** `TestGroupLeaderHandsOverItsUnconfirmedReports` in `internal/wake`; the handover has no test on real processes. `TestFaultLeadersCrashLosesAnOldWake` is an expected failure.
