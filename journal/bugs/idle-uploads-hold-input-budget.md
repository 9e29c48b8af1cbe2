# Idle uploads held the input budget

**Found by** an independent model tester of limits and bad input.

**Symptom.** A client with no account left unfinished requests on 140 connections to each node. From then on, nobody could send 100 KiB or link a device.

**Cause.** A full budget refused the newcomer, and its holders had no timeout. One authentication also stopped a connection's timer for good.

**Fix.** A full budget first ends the holders that have no active device or have received under 64 KiB in 30 s. A timeout alone would not do,
because a few KB a second on each connection would keep the budget. A connection without a session ends after 30 s.

**Cost.** An upload takes a lock of the gateway for each read beyond its first 64 KiB.

**Tests.** `TestInputBudgetIsTakenFromAnonymousAndStalledUploads` and `TestConnectionEndsAfterItsLastSessionIsClosed` in `internal/gateway`.
