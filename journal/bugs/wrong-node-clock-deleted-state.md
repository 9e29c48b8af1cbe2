# A node's wrong clock deleted state early

- **Found by** a model, in tests and reviews of release 0.2.0.
- **Symptom.** After one authentication at a node that was 8 days ahead, a repeated `SendWithKey` was delivered twice. As an account's leader, such a node expired links and Welcomes.
- **Cause.** Devices and account shards took their deletion times from one node's wall clock.
- **Fix.** Both use the shard's [retention clock](../device-clock.md#a-nodes-wrong-clock), which advances by measured time.
  Sign-in tokens and claims of KeyPackages still depend on the wall clock, so that node can refuse them, and with them a report, until its clock is corrected.
- **Cost.** One command a minute for each account shard. Downtime postpones deletions.
- **Test.** `TestWrongNodeClockDeletesNoIdempotencyKeyOrSecret`, `TestRowsExpireOnlyByTheRetentionClock`, `TestFaultNodeClockJumpDeletesDeviceState`.
