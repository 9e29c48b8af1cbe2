# A message got neither a push nor a wake

**Found by** a model-written scenario of a phone that loses coverage, and by an independent model tester of the clients.

**Symptom.** A phone was not notified of a message that arrived just after it lost coverage, or that its gateway was still batching when it disconnected.

**Cause.** An account woke no device that had a session, and nothing checked that the push arrived.

**Fix.** When the account asks a gateway for a recipient's sessions, the gateway puts a probe of the output window behind their pushes. If a session ends
before the acknowledgement, the gateway reports the user's messages again. Waking every device that disconnects soon after a message would
wake most users who have just read it. Counting background sessions as asleep would not cover lost coverage.

**Cost.** With a webhook, one write and one read for each connected recipient, at most every 250 ms. The wake waits until the gateway notices the
end of the connection.

**Test.** `TestDeviceIsWokenIfItsSessionEndsBeforeItConfirmsAPush` in `internal/wake`.

## A confirmed push that was not processed

The transport confirms a push on arrival, so a device that disconnected with the record still in its queue got no wake. `close_session` now says so, and the gateway
reports the messages again. Confirming only after processing was rejected, because the same acknowledgements drive flow control for all sessions of a connection.
Draining the queue in `Disconnect` was rejected, because a backlog or a download has no bound. The user's own messages do not count, or a send just before
`Disconnect` would wake its sender. A process that is killed in that state is still not woken.

**Test.** `TestDeviceIsWokenIfItDisconnectsBeforeItProcessesAPush`.
