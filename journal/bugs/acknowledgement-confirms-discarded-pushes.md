# An acknowledgement confirmed pushes that the client had discarded

**Found by** an independent model tester of the clients.

**Symptom.** A background phone called `Disconnect` while its gateway held a message for the next batch. 14 of 5,697 such messages caused no wake.
With node restarts, a few foreground phones missed a wake too.

**Cause.** A [confirmation probe](no-wake-for-unconfirmed-push.md) belongs to the connection, and its acknowledgement confirmed all sessions.

- The response to `close_session` flushed the batch with the probe. The acknowledgement could precede the goroutine that reports an ended session.
- A replaced connection discards pushes, but still acknowledges probes.
- The client acknowledged a frame before it delivered that frame's pushes, so a session could close in between.

**Fix.** An acknowledgement confirms no session that has ended or sent `end_pushes`. The client acknowledges after it has delivered the pushes.
A replaced connection still acknowledges, because its responses would otherwise wait for the output window.

**Cost.** After a move with an unconfirmed push, the account checks that user's sessions once more.

**Test.** `TestAcknowledgementConfirmsOnlySessionsThatReceivePushes` in `internal/gateway`, and `TestProbeIsAcknowledgedAfterThePushesOfItsFrame` in
`device/transport`. With the fix, the tester's load of 150 phones on real processes lost 0 of 5,236 wakes. It is not in the suite, because it is slow and depends on a race.
