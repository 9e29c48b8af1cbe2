# A long outage of an account shard lost message wakes

**Found by** an independent model tester of the clients, by reading. A unit test shows it; nobody has run it on real processes.

**Symptom.** A device without a session was not woken for a message if its account shard was unavailable for over 55 s.

**Cause.** A group shard dropped a failed report of recipients, and repeated only the last 55 s for a new leader of the account shard.

**Fix.** The group shard's leader keeps the users of a failed report, and reports them again once a second.

**Cost.** One entry for each waiting user. A crash of the group shard's leader during the outage still [loses the older ones](change-of-leader-lost-an-old-wake.md).

**Test.** `TestReportSurvivesALongOutageOfTheAccountShard` in `internal/wake`.
