# After the nodes went back to 0.2.0, an upgraded device never returned from an eviction

**Found by** an independent model tester of the operator's tools.

**Symptom.** The returning phone had no further event in the group, and `Sync`, `Send` and `ApproveLink` failed with `INVALID_ARGUMENT`.

**Cause.** It authenticates the epochs of its eviction with `get_commit_history`, which 0.2.0 lacks, and it repeated the refused request for ever.

**Fix.** A refusal of an unknown request counts like expired data, so the device reports a gap and rejoins.

**Open.** The messages of the eviction are that gap. Reading them unauthenticated, as 0.2.0 does, would let the service forge them by imitating the refusal. Authenticating them from fetched records is possible,
but would be a second implementation only for nodes that went back; we did not build it.

**Cost.** None.

**Tests.** `TestFaultUpgradedDeviceRejoinsAfterGoingBack`, and the expected failure `TestFaultEvictionAfterGoingBackIsAGap`.
