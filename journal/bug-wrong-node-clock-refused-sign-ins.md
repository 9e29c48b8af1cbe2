# A leader with a wrong clock refuses theft reports (open)

**Found by** a model, in reading the fix for deletions by a wrong clock.

**Symptom.** With the nodes a day ahead, `Revoke` returned `PERMISSION_DENIED: token is expired`.

**Cause.** The provider's clock sets a token's times, and the leader compared them with its own.

**Failed attempt.** Before it refused a token as too old, the verifier read the provider's time from the header `Date`. An independent model tester of that change then
made only the header 2 hours late, as a proxy with a wrong clock would. An administrator's expired token deactivated an account. That is worse than a refusal, so the
change is reverted. A node cannot tell which of two clocks is wrong. The retention clock would not do either: it falls behind in every outage.

**Not tried.** The median of the other nodes' wall clocks, which their protocol does not carry.

**Test.** `TestRevokeDeviceWhileTheLeadersClockIsAhead` is expected to fail. `TestLateDateHeaderAdmitsNoExpiredToken` fails with the reverted change.
