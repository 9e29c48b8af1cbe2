# A restart ended the wait for a transfer

**Found by** an independent model tester of the fixes for devices.

**Symptom.** A restored phone was killed just after its inner resync. It then reported a gap, although the tablet was about to answer.

**Cause.** The deadline was only in memory.

**Fix.** `Connect` restarts it while no transfer has arrived. That alone failed, because the resync's outcome is often not stored yet, so
adopting it does too.

**Cost.** Until a sibling answers, a link or an unknown derivation epoch can wait for 5 s after each `Connect`.

**Test.** `TestRestartContinuesTheWaitForATransfer`, and `TestFaultRestartWhileWaitingForEpochs` in `faulttest`.

## The wait outlived the sibling
`TestFaultForkedLinkWelcomeBlocksRefresh` failed once: a send had 5 s and ran out. Its log named a consumed generation, which suggested the new deletion of consumed secrets.
That was wrong: the control logs the same line. The send took 4.92 to 4.99 s in passing runs, also at d77747c9, because the phone still waited for a transfer from the laptop that it had revoked.
The deadline now counts only while the inner tree has an active sibling. A revoked one's transfer precedes its revocation in the log, so none is missed.
