# An undo for a long user name exceeded the Admin API's limit

**Found by** an independent model tester of the clients, by reading.

**Symptom.** An undo of 24 groups for a name of 255 bytes has 1,125 bytes, and got `INVALID_ARGUMENT`.

**Cause.** The batch size fitted 1 KiB only until change IDs included a time.

**Fix.** The limit is 2 KiB, which also serves existing clients. A device's undo has only the frame limit, so its sign-in token fits.

**Cost.** An Admin request can be 1 KiB larger.

**Tests.** `TestLargestUndoFitsTheRequestLimit` in `internal/admin`, and `TestHeldDeviceUndoesWithALargeToken` in `faulttest/connectors`.
`TestHeldPortAccessAndLimits`, which CI omits, still expected the former limit. It now tests both sides of the new one.
