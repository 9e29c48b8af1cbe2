# The test of a repair's round trips included a slow start

**Found by** CI. 8812a3b fails it too, in 1 of 160 runs.

**Symptom.** The first send in a group of 200 took 12 round trips instead of at most 11, in 3 of 256 runs. One further run took 15, and was not traced.

**Cause.** The repair's commit was the sender's first large upload. In the traced runs it took four round trips instead of three, and every other step the same. We infer that the
upload window grows by different steps, depending on the order in which goroutines handle acknowledgements that arrive at one virtual instant.

**Failed attempt.** Letting the sender finish its join first left 3 of 320 runs at 12.

**Fix.** The sender opens its window in another group first, so the commit takes one round trip, and the limit is 8 instead of 11. 256 runs took 7 or 8. The product is unchanged.

**Cost.** This test no longer covers the upload on a new connection.

**Test.** `TestFirstSendAfterARevocationTakesFewRoundTrips`.
