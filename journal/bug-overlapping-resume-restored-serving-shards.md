# An overlapping resume restored the serving shards again

**Found by** an independent model tester of the fix for refused resumes, which introduced it.

**Symptom.** A second `backup resume` started a second after the first. Every group got a second `EventRestored` and rebuild, and the command failed after 30 s.

**Cause.** The second run waited for the next incarnation period, which is when the first lifts the fences, and then used its earlier list of fenced shards.

**Fix.** It waits half a period longer, and inspects the shards again.

**Open.** Another tester started the second run 35 to 50 ms before the first lifted its fences, with the same effect and no loss. Shards must refuse those steps without a fence, which was not tried.
`TestFaultResumeStartsAsAnotherFinishes` is an expected failure.

**Test.** `TestOverlappingResumeDoesNotRestoreServingShards` in `internal/e2e`.
