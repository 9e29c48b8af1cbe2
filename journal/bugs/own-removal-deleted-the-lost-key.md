# A restored device's own Remove deleted the key for its sibling's answer

**Found by** a model review of the epoch chain.

**Symptom.** A store was restored while a revocation was pending. It had a gap, although a sibling answered within its 5 s wait.

**Cause.** The device removes the revoked sibling right after its resync, and each own inner commit deleted the leaf key that opens the sealed epochs.

**Fix.** An own commit keeps that key while the device waits for a transfer.

**Cost.** If no sibling answers, the key stays until the device's next inner commit, as it does after a sibling's Remove.

**Test.** `TestRemovalDuringTheWaitForATransferKeepsTheLostKey`.
