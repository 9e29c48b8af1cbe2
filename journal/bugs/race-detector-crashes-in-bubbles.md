# The race detector crashed in tests with virtual time

- **Found by** CI.
- **Symptom.** A register dump of `internal/peer` under `-race`.
- **Cause.** Go 1.26 gives all timers of a `testing/synctest` bubble one race context, and a timer that is already due fires on the
  caller's thread. Two of them at once corrupt the context (go.dev/issue/78156).
- **Failed attempt.** `backoff.StartTimer` avoids due timers, but only where it is called. Libraries and deadlines start them too.
- **Fix.** `bubble.RunTest` sets `GOMAXPROCS` to 1 under the race detector while a bubble exists. The linter forbids `synctest.Test` elsewhere.
- **Cost.** Those tests use one thread under `-race`. Without `-race` they still use all.
- **Test.** `TestConcurrentDueTimersDoNotCrash` in `internal/bubble`, with `-race`.
