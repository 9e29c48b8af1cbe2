# `resume` refused intact ledgers in a cluster that 0.2.0 had restored

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After the upgrade, restoring an older and then a newer backup failed with `no copy of incarnation 0 was found`.
- **Cause.** Release 0.2.0 recorded no covered positions, so an incarnation before the first record counts as taken over. `BuildAdvance` recorded the
  older backup's position for that incarnation, which made the newer backup's position count as not covered.
- **Fix.** It records the data's position only if no copy has taken it over.
- **Cost.** None.
- **Test.** `TestFaultResumeRefusesIntactLedgersAfterARestoreByPreviousRelease`.
