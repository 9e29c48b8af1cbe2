# After a power loss, a shard waited for a voter that it had removed

- **Found by** the first full run of `TestHeldAudit`.
- **Symptom.** Node 6 had started on an empty disk, and had 7 of its 12 snapshots when all nodes lost power. Five shards stayed
  unavailable, although their other two replicas were intact.
- **Wrong guess.** We took it for a late rebuild and for the [price of I8](reboot-beside-a-down-node-stops-a-shard.md). But a leader removes a lost voter before it sends
  any snapshot, and two voters verify each other. The snapshots had only 13 s, because the schedule separates nodes 4 and 5 until second 134.
- **Cause.** The applied membership is in Pebble, which has no log of its own, so a restart returns it to the last flush. An unverified replica replays nothing, and reported every
  later change as pending. Verification then required the voters of the old membership too. A shard was spared if some replica had a newer membership from a snapshot, as
  those seven had. The run's logs do not show the memberships, so this is inferred from the reproduction below, which has the same symptom.
- **Also affected.** A completed replacement, drain or rebalancing, until the next flush, which on a quiet cluster can take days. A reboot of the shard's nodes then required an unsafe recovery.
- **Fix.** The log already records the index of each applied change. A replica's status now includes the changes up to that index in its membership. This is the status that it
  would have had after a flush, so the argument for I8 is unchanged. No format changes.
- **Remaining.** A shard still waits for an operator if its nodes reboot between the loss of a disk and the removal of that voter. That takes a leader and the node's restart.
  The 6 s in which node 6 started are not explained.
- **Cost.** None.
- **Tests.** `TestFaultPowerLossAfterTheRemovalOfAVoter` in `faulttest/storage`; `TestPowerLossDuringARebuildNeedsOnlyTheRemainingVoters` and
  `TestPowerLossAfterAReplacementDoesNotNeedTheFormerVoter` in `internal/cluster`.
