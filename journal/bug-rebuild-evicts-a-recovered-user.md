# A rebuild evicted a user who had recovered since the backup

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a restore, the messages until that user's return were a gap.
- **Cause.** The restored leaf has the escrow key from before the recovery. The reopened revocation proposed its eviction, and the commit of the
  repeated removals covered that proposal before the rebuild could replace the leaf. No device could open the deposits.
- **Fix.** In a restored group, `defersEvictions` omits the service's proposals from commits that remove or replace leaves, and from refreshes while
  the device knows of a pending rebuild. `finishRebuild` commits those that remain.
- **Rejected.** Proposing no eviction before the rebuild leaves a revocation pending for up to a week in an idle group. A refusal by the service
  would make the SDK of 0.2.0 retry forever, because it ignores `omit_service_proposals`.
- **Cost.** In a group that was ever restored, a proposal that coincides with a removal or replacement needs its own commit.
- **The same after a restart.** Only memory recorded the pending rebuild, so a restarted device's leaf update committed the eviction. A device now asks once in each
  process before it commits in a group that was ever restored, which costs two round trips.
- **Still open.** The gap remains if the user has no usable KeyPackage at the rebuild. A sender then has no verified key that the user holds: the restore has lost the
  recovered leaf, and a key that the service names would let it read the group unnoticed. Refusing messages would stop the group until that user returns.
  By reading, the gap also remains if a device of 0.2.0 rebuilds.
- **Tests.** `TestFaultRestoreCostsARecoveredUserNewMessages`, `TestFaultRestartBeforeTheRebuildEvictsARecoveredUser`, and the expected failure
  `TestFaultRebuildEvictsARecoveredUserWithoutKeyPackage`.
