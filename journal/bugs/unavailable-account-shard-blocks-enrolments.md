# One unavailable account shard blocks every enrolment

**Found by** an independent model tester. It is open.

**Symptom.** While one account shard is unavailable, `Enrol` fails for the users of every shard.

**Cause.** Each shard indexes only its own accounts. The unavailable one may hold an account of the same subject under another name, perhaps deactivated, or
of another spelling of the name. Skipping it would let a deactivated person enrol, or give one subject two accounts.

**Not attempted.** A safe fix needs indexes that are sharded by subject and by name, filled from existing accounts, and repaired after a restore. The subject's
reservation is no such index: earlier releases wrote none, and the ledger does not keep it.

**Cost.** None: there is no fix.

**Test.** `TestFaultUnavailableAccountShardBlocksEveryEnrolment`, an expected failure.
