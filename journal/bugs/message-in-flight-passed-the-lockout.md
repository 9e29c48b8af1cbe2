# A message in flight was delivered after the lockout

Found by an independent model tester of durability.

**Symptom.** The links from a laptop's gateway and from its account to a group's leader were cut. The laptop sent and was revoked. When the first link returned, after the acknowledgement, the message was delivered.

**Cause.** The acknowledgement waited for the gateways to drop the device, but not for the writes that they had already forwarded.

**Fix.** The acknowledgement always waits for the seal, after which no group applies such a write.

**Failed attempt.** Gateways first counted each session's unanswered writes, and the account waited only if one was reported, or a lease had expired in the last 30 s.
That missed a gateway whose lease had expired earlier, or under an earlier leader. No time limit will do, because a link or a Raft log without a quorum can hold
a write for any time. Storing expired leases for ever would make every revocation wait after the first crash, so the counting was removed.

**Cost.** While the shard of one of the user's groups is unavailable, the revocation reads as "recorded", and `korvel admin revoke` waits. The device is refused as early as before.

**Test.** `TestAcknowledgementWaitsForTheSealIfAWriteMayBeInFlight` and `TestFaultMessageOfExpiredGatewayPassesLockout`.
