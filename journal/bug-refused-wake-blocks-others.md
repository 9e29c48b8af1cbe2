# One refused or slow wake blocked the later ones

- **Found by** an independent model tester of membership changes.
- **Symptom.** After the webhook had refused one user, no revocation wake of that shard was accepted for 65 s. A slow reply delayed the next wake by 4 s.
- **Cause.** New and failed wakes shared one batch, and batches were posted in turn. Ordinary wakes had the same batches.
- **Fix.** New revocation wakes are posted concurrently. Retries have batches of their own, and a failed batch is halved.
- **Cost.** While the webhook is down, a round makes up to 24 posts instead of one.
- **Test.** `TestSlowRefusalDelaysNoOtherRevocationWake`, `TestRefusedUserFailsAloneAndOutageIsBounded`, `TestFaultRefusedWakeBlocksLaterRevocationWakes`, `TestFaultSlowPostDelaysNextRevocationWake`.
