# Refused resumes raised the incarnation above the clock

**Found by** an independent model tester of the operator's tools.

**Symptom.** A script repeated a refused `resume` 30 times, so the next one started an incarnation 31 periods ahead of the clock. A later restore on other machines
started a lower one, and the first device's receipt fenced every shard.

**Cause.** Each run began an incarnation before it judged the ledgers, and took at least the previous one plus 1, without waiting for that [period](second-restore-reuses-sequences.md).

**Fix.** The ledgers are judged first, so a refused run begins no incarnation. A run that follows an interrupted one in the same period waits for the next.
Waiting for the chosen period before the shards open would have blocked for as long as an earlier clock was ahead.

**Cost.** Up to 5 s for a run after an interrupted one.

**Tests.** `TestFaultRefusedResumesRaiseTheIncarnationAboveTheClock`, and `TestInterruptedResumesCanBeRepeatedAndFollowTheClock` in `internal/e2e`,
which also repeats a run that has lifted only some fences.
