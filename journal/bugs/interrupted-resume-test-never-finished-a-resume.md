# The test of interrupted commands never finished a resume

- **Found by** a model developer, who ran the `TestHeld…` tests that CI omits.
- **Symptom.** `TestHeldInterruptedCreateAndRestore` found the shards still fenced.
- **Cause.** It gave each of 500 attempts at most 1 s, and then went on silently. Since 0.3.0, `resume` [waits up to 5 s](../../docs/restore.md#what-devices-do) before it lifts the fences.
- **Fix.** The 500 attempts are unchanged. Further ones are killed just after the end of that wait, while the fences are lifted. The test fails if none finishes.
- **Cost.** None: only a test changed.
- **Test.** That test.
