# A device that a sibling of 0.2.0 had approved lacked the escrow key

**Found by** an independent model tester of the fixes for restored stores.

**Symptom.** It reported an evicted period as a gap.

**Cause.** Only an upgraded store asked for the key.

**Fix.** A link makes the same check.

**Cost.** One inner commit on such a device.

**Test.** `TestLinkedDeviceObtainsTheEscrowKeyThatItsApproverLacks`.
