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

**Why the list is complete.** The recovering device starts with a sign-in and no secret. So an accepted message can reach it only through a party that can still
decrypt it at the recovery. That is a revoked device, which must not; the service, which must not; or a member, who must have deleted the key, and who cannot tell a
real recovery from one that the issuer has forged. Otherwise the message must not be accepted. A bounded delay only moves the gap, and an unbounded one breaks the
promise that a sender waits at most 60 s for an eviction.

**Cost.** None: there is no fix.

**Test.** `TestRecoveredUserGetsAGapForTheEvictedPeriod`. The gap is now [a stated limit](../two-gaps.md).
