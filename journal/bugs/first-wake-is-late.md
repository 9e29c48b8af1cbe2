# A user's first wake came after 28 s

- **Found by** an independent model tester of the connectors.
- **Symptom.** The phone had read an earlier message while connected.
- **Cause.** That message started the interval, though nothing was posted.
- **Fix.** The interval starts only with a post.
- **Cost.** A connected user's sessions are looked up for each report of messages, at most four times a second, instead of once in 30 s.
- **Test.** `TestIntervalStartsOnlyWithAPost`, `TestFaultFirstWakeWaitsForUnusedInterval`.
