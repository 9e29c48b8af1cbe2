# An overlapping resume restored the serving shards again

**Found by** an independent model tester of the fix for refused resumes, which introduced it, and by another of the first fix below.

**Symptom.** A second `backup resume` started a second after the first, or 35 to 50 ms before the first lifted its fences. Groups got a second `EventRestored` and rebuild,
and the command failed after 30 s.

**Cause.** The second run used its list of fenced shards after the first had lifted the fences.

**First fix.** A run that waits for the next incarnation period waits half a period longer, and inspects the shards again. That missed every run that did not wait.

**Fix.** Before it changes a shard, a run claims its incarnation in each fenced shard's log. If a fence is gone, it inspects again. Otherwise no earlier run can lift that fence.
A run also waits during the first half of the period after another's, so that it rarely takes over from one that is finishing.

**Rejected.** Refusing `BEGIN` and `Advance` without a fence. `BEGIN` could still reach a fenced shard, which the first run then opens in an incarnation for which no account is restored.

**Not changed.** After a copy by hand, a run that sees one fence sets all the others again. If it overlaps the end of another run, groups are rebuilt twice, with no loss.

**Cost.** One more log entry for each shard. A resume within 2.5 s of the end of another waits for the rest of that time.

**Test.** `TestResumeWithAnOutdatedInspectionChangesNoServingShard`, `TestResumeOpensNoShardAfterALaterRunHasStarted` and `TestOverlappingResumeDoesNotRestoreServingShards`
in `internal/e2e` force the orders. `TestFaultResumeStartsAsAnotherFinishes` races real commands.
