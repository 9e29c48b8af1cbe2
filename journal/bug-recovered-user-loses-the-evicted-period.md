# A user who has lost every device cannot read the evicted period

**Open.** Found by an earlier model review of release 0.2.0.

**Symptom.** After a recovery, the messages since the eviction are a gap.

**Cause.** When they are sent, only revoked devices hold a secret of the user, and the recovering device does not exist.

| Option | Why it is no fix |
|---|---|
| Encrypt to a key that the service holds until the recovery | The service reads the messages |
| Members keep the keys and deposit after the rejoin | The service can forge a recovery, and would read the past |
| Refuse messages until the recovery | One user without a device stops all their groups, for ever if they do not return |
| A recovery secret that the user stores elsewhere | It is another surviving device, which the user may lose too |

**Test.** `TestFaultRecoveredUserLosesTheEvictedPeriod`, an expected failure.
