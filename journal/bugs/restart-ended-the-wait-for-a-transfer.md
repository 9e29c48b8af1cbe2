# A restart ended the wait for a transfer

**Found by** an independent model tester of the fixes for devices.

**Symptom.** A restored phone was killed just after its inner resync. It then reported a gap, although the tablet was about to answer.

**Cause.** The deadline was only in memory.

**Fix.** `Connect` restarts it while no transfer has arrived. That alone failed, because the resync's outcome is often not stored yet, so
adopting it does too.

**Cost.** Until a sibling answers, a link or an unknown derivation epoch can wait for 5 s after each `Connect`.

**Test.** `TestRestartContinuesTheWaitForATransfer`, and `TestFaultRestartWhileWaitingForEpochs` in `faulttest`.
