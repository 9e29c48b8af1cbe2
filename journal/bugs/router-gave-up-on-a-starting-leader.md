# The router gave up on a leader whose service was starting

- **Found by** CI.
- **Symptom.** `TestFormerMemberKeepsAndServesSegmentsThatReplicasLack` failed once with `4 transmissions failed, the last with: not applied: replica is not the leader`.
- **Cause.** A leader answers probes once its first entry is applied, but the placement service refuses requests until its goroutine has started, and for the whole
  comparison after an upgrade. Each refusal used one of a call's four transmissions, which were 1 to 8 ms apart. The call thus failed after about 15 ms of its 5 s.
  Every routed call was exposed, among them `membership drain`, `resume` and `remove`, which do not retry.
- **Fix.** Only transmissions with an unknown outcome count against the budget. After a second failure, a call waits 10 ms to 1 s before it goes to the leader of the same term again.
  A new term gets it at once.
- **Cost.** A leader that refuses for 5 s receives a payload about 13 times instead of 4. A call that ends with four unknown outcomes fails up to 60 ms later.
- **Test.** `TestRouterWaitsForALeaderThatRefusesRequests`. `TestRouterLimitsTransmissionsWithUnknownOutcomes` checks the remaining budget.
