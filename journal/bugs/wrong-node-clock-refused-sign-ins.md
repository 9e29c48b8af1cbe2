# A leader with a wrong clock refused theft reports

**Found by** a model, in reading the fix for deletions by a wrong clock.

**Symptom.** With the nodes a day ahead, `Revoke` returned `PERMISSION_DENIED: token is expired`. A node that was behind accepted expired tokens.

**Cause.** The provider's clock sets a token's times, and the leader compared them with its own.

**Failed attempt.** Before it refused a token as too old, the verifier read the provider's time from the header `Date`. An independent model tester of that change then
made only the header 2 hours late, as a proxy with a wrong clock would. An administrator's expired token deactivated an account. That is worse than a refusal, so the
change is reverted. A node cannot tell which of two clocks is wrong. The retention clock would not do either: it falls behind in every outage.

**Fix.** Every 10 s, and after a jump of its own clock, a node asks up to four data nodes for their time. If a majority of those and itself agree within 30 s on another
time, it verifies tokens by that one. Leadership does not move: that would leave the help desk's API on the wrong node, and could leave a shard without a leader.

The first version changed only the verifier. Its test then failed in two of six cases, because devices adopt their gateway's time and had dated KeyPackages a day ahead.
Gateways now report the majority's time too.

The tests then failed in 2 of 5 runs, one by accepting an expired token: a new cluster served before the first poll. A verifier now polls itself until a majority has once agreed.
An authentication cannot wait, so a device still gets the wrong time in the first 250 ms, and keeps it until it reconnects.

**Cost.** Four small calls of each node every 10 s. A majority of wrong clocks that agree now misleads the remaining nodes too, so the help desk can no longer go through one of those.

**With no majority of right clocks.** Nodes that are all a day ahead see a fresh token exactly as right ones see a token of yesterday, so no rule about the token alone separates the two.
The refusal of a revocation now has a challenge: the leader's time with a MAC. The device signs in again with that in the nonce, which bounds the token's age by any clock. The leader then verifies the token
as of its `iat` plus that age. It costs a second sign-in, and only after a refusal. A time without a MAC would let malware on a device obtain a token now for use next week.

**Still open.** An administrator's token has no nonce of the service, and existing programs pass it as it is, so the help desk is refused. Enrolments and links get no challenge, since they can wait for the clocks.
Lifetimes of KeyPackages are still checked by the leader's own clock.

**Tests.** `TestRevokeDeviceWhileOneClockIsWrong`, `TestClockThatIsBehindAdmitsNoExpiredToken` and `TestOnlyAMajorityOverridesTheWallClock`. `TestRevokeDeviceWhileTheLeadersClockIsAhead`
shifts all three nodes, and is expected to fail at its help desk command. `TestSiblingRevokesWhileAllClocksAreAhead` has the rest. `TestLateDateHeaderAdmitsNoExpiredToken` fails with the reverted change.
