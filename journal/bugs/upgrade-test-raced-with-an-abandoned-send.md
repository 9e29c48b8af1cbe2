# A test of the upgrade raced with an abandoned send

**Found by** CI. With eight runs on each core, 23 of 384 failed, and none of 384 with the fix.

**Symptom.** `TestWaitingSenderDoesNotEvictAVersion1Device` ended with one evicted group.

**Cause.** Inferred: the leader still held the request of the `Send` that had timed out. Once the phone had connected with the present SDK, the test's `sibling_timeout` of 100 ms allowed its eviction.

**Fix.** The test restarts the nodes before the phone connects. Its assertions and the product are unchanged.

**Cost.** None.

**Test.** The same.
