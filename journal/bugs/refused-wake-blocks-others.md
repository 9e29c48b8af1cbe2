# One refused or slow wake blocked the later ones

- **Found by** an independent model tester of membership changes.
- **Symptom.** After the webhook had refused one user, no revocation wake of that shard was accepted for 65 s. A slow reply delayed the next wake by 4 s.
- **Cause.** New and failed wakes shared one batch, and batches were posted in turn. Ordinary wakes had the same batches.
- **Fix.** New wakes are posted concurrently. Retries have batches of their own, and the due users are spread over 23 posts. Once the webhook accepts one, every failed post is split in 23.
- **Failed attempt.** Ordinary wakes were first halved in turn. An independent model tester showed that a post with no reply then delayed the others by 15 s.
  The next version started with one post and split only one failed part. Another tester showed that 120 refused users then delayed the others by over 45 s.
- **Rejected.** Splitting a post that is merely slow. Every user of a slow webhook would get each wake twice.
- **Cost.** Up to 23 times as many posts, and 23 more in each round while the webhook is down. With over 23 due users, a post with no reply still delays its other users.
- **Test.** `TestManyRefusedUsersBlockNoOther`, `TestFaultManyRefusedUsersDelayOtherWakes`, `TestFaultSlowWakeDelaysOtherUsers`, `TestSlowRefusalDelaysNoOtherRevocationWake`, `TestSlowRefusalDelaysNoOtherMessageWake`, `TestRefusedUserFailsAloneAndOutageIsBounded`, `TestFaultRefusedWakeBlocksLaterRevocationWakes`, `TestFaultSlowPostDelaysNextRevocationWake`.
