# An overlapping resume restored the serving shards again

**Found by** an independent model tester of the fix for refused resumes, which introduced it.

**Symptom.** A second `backup resume` started a second after the first. Every group got a second `EventRestored` and rebuild, and the command failed after 30 s.

**Cause.** The second run waited for the next incarnation period, which is when the first lifts the fences, and then used its earlier list of fenced shards.

**Fix.** It waits half a period longer, and inspects the shards again. By reading, a run that is paused between its inspection and its first step can still do the same,
because shards do not refuse those steps without a fence.

**Test.** `TestOverlappingResumeDoesNotRestoreServingShards` in `internal/e2e`.
