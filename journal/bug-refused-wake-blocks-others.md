# One refused or slow wake blocked the later ones

- **Found by** an independent model tester of membership changes.
- **Symptom.** After the webhook had refused one user, no revocation wake of that shard was accepted for 65 s. A slow reply delayed the next wake by 4 s.
- **Cause.** New and failed wakes shared one batch, and batches were posted in turn. Ordinary wakes had the same batches.
- **Fix.** New wakes are posted concurrently. Retries have batches of their own, and a failed batch is split in 23.
- **Failed attempt.** Ordinary wakes were first halved in turn. An independent model tester showed that a post with no reply then delayed the others by 15 s.
- **Cost.** While the webhook is down, a round makes up to 46 more posts.
- **Test.** `TestSlowRefusalDelaysNoOtherRevocationWake`, `TestSlowRefusalDelaysNoOtherMessageWake`, `TestRefusedUserFailsAloneAndOutageIsBounded`, `TestFaultRefusedWakeBlocksLaterRevocationWakes`, `TestFaultSlowPostDelaysNextRevocationWake`.
