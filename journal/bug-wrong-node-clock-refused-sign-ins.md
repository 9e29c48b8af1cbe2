# A leader whose clock was ahead refused theft reports

**Found by** a model, in reading the fix for deletions by a wrong clock.

**Symptom.** With the nodes a day ahead, `Revoke` returned `PERMISSION_DENIED: token is expired`.

**Cause.** The provider's clock sets a token's times, and the leader compared them with its own.

**Fix.** Before it refuses a token as too old, the verifier reads the provider's time from the header `Date`. It sends a POST, because a cached key set could
have an old date, which would admit old tokens. The retention clock would not do: it falls behind in every outage. Nor would the gateway's, which may be the same node's.

**Cost.** Expired tokens cause one refused request a minute from each node to the provider. A node whose clock is behind still refuses fresh sign-ins.

**Test.** `TestTokenAgeFollowsTheProvidersClock` and `TestRevokeDeviceWhileTheLeadersClockIsAhead`.
