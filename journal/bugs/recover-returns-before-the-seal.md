# A recovered device lost messages that were sent after `Recover` had returned

**Found by** an independent model tester of the core, with the history checker and a cut link between two nodes.

**Symptom.** The link between the account's leader and the group's leader was cut. `Recover` succeeded, and a colleague's message 1 s later was
acknowledged. The recovered device got a gap for it, in 4 of 4 runs.

**Cause.** `Recover` returned once the account had recorded the recovery. Until the seal reaches a group's shard, the group accepts messages for the
old leaf, which only the revoked devices can decrypt.

**Fix.** `Recover` waits until the latest revocation is sealed. The device resyncs its groups meanwhile. If the context ends first, the error says that the
account is recovered. The store holds an incomplete enrolment then: `Recover` waits again without a sign-in or an approval, and `Open` returns the device at once.
Returning success after a timeout was rejected, because a shard that comes back can accept a waiting message before the seal.

That was not enough. An independent model tester of the fix showed that after a report the seal is already there, and does not prevent an eviction: with no fault, a device that was closed
when `Recover` returned lost the next messages in 10 of 15 runs. `Recover` now also waits for each group's resync. It ignores a group that refuses it, so that no group can prevent a recovery.

**Cost.** The time of the refresh, one more read of the account, and the seal's delay: an election, or about 5 s for a relay. While one of the user's group shards is
unavailable, `Recover` waits until its context ends, and the application needs `Open` to use the other groups.

**Test.** `TestFaultRecoveredDeviceLosesMessagesUntilTheSeal`, `TestFaultRecoveryAfterAReportLosesLaterMessages`, and `TestRecoverWaitsForTheSeal` in `internal/deviceengine`.
