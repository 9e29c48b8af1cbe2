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
