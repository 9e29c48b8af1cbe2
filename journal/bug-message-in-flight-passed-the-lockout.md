# A message in flight was delivered after the lockout

Found by an independent model tester of durability.

**Symptom.** The links from a laptop's gateway and from its account to a group's leader were cut. The laptop sent and was revoked. When the first link returned, after the acknowledgement, the message was delivered.

**Cause.** The acknowledgement waited for the gateways to drop the device, but not for the writes that they had already forwarded.

**Fix.** A gateway counts each session's unanswered writes, including those that timed out, and reports them when it confirms a revocation. The account then waits for the seal.
It does so too if a lease expires unconfirmed, and for 30 s after any gateway's last lease. That case comes from reading: on real processes,
relays through other nodes delivered both the message and the seal before the acknowledgement.

A time limit would not do, because a link or a Raft log without a quorum can hold a write for any time. Delaying the gateway's confirmation would let one thief delay every
revocation of the shard. Always waiting for the seal would hide a real lockout whenever one group shard is down.

**Cost.** In those cases, an unavailable group shard delays "locked out". The device is refused as early as before.

A write can still apply before a delayed seal if its gateway has had no lease for over 30 s, or lost it under an earlier leader of the account.

**Test.** `TestConfirmationReportsTheRevokedDevicesUnansweredWrite` and `TestAcknowledgementWaitsForTheSealIfAWriteMayBeInFlight`.
