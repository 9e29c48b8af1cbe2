# A device checked its escrow keys once, and did not wait for a missing one

**Found by** a model review of [an earlier fix](sibling-without-escrow-key-answers-first.md).

**Symptom.** An upgraded device reported an evicted period as a gap, although a sibling that had the escrow key was online. And a leaf that the user got
from an earlier KeyPackage kept an escrow key that the device lacks until its ordinary update, so an eviction meanwhile would have been a gap.

**Cause.** The device opened the deposits before the answer to its request for the key. It also compared only the leaves that it had when its process started.

**Fix.** A device that lacks a key finishes that request before it reads an evicted period. It compares each new own leaf, and all of them again after a transfer.

**Cost.** On such a device, a rejoin can take an inner commit and 5 s longer.

**Tests.** `TestEvictedPeriodWaitsForTheEscrowKey`, `TestLaterJoinUpdatesALeafWhoseEscrowKeyTheDeviceLacks`.
