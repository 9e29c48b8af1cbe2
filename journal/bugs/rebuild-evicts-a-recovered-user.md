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
- **The same without a KeyPackage.** The rebuild must then evict the restored leaf. We had argued that a key which the service names would let it read the group. That holds for
  other evictions, but a rebuilder has just offered to add whichever KeyPackage the service hands out, and the service could have that leaf evicted. So seals now carry the account's escrow key,
  the Remove proposals of a group that awaits its rebuild name it, and it becomes the eviction's fallback key. That needs both parties: the proposal has the service's signature, and the commit the label
  `korvel rebuild`, which only `finishRebuild` sets. Both are in the transcript, so a later member verifies them from the commits.
- **Rejected for that.** If the rebuilder named the key alone, a thief could name its own and read through a proxy after its removal. The senders' memory of the lost leaf fails for those
  who never saw it. Refusing messages would stop the group until the user returns.
- **Cost of that.** A seal reads the rows of the account's active devices, and has 34 more bytes.
- **Still open.** A rebuilder of 0.2.0 sets no label, so the epochs without a deposit of 0.2.0 are a gap. Without the label a sender cannot tell that commit from any eviction in which a
  compromised node names its own key.
- **Tests.** `TestFaultRestoreCostsARecoveredUserNewMessages`, `TestFaultRestartBeforeTheRebuildEvictsARecoveredUser`, `TestFaultRebuildEvictsARecoveredUserWithoutKeyPackage`,
  `TestOnlyARebuildAcceptsTheKeyThatTheServiceNames`, and the expected failure `TestFaultRebuildByPreviousReleaseEvictsARecoveredUser`.
