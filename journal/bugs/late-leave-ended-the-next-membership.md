# A late copy of a leave ended the next membership

Found by independent model testers of the SDK, of recorded histories and of durability.

**Symptom.** The reply to `LeaveGroup` was lost, a colleague committed the leave and added the user again, and the retransmission removed the user a second time.

**Cause.** `LeaveRequest` was empty, so each copy applied to the membership at its arrival.

**Fix.** The request has a sequence, and the service ignores it if the user has been added again since. The SDK fetches the head for that. Its own
cursor would not do: a device that has missed a removal and an addition would get success and stay. The member's row stores the addition's sequence,
because the start of the span also changes when a reinstated user rejoins.

**Cost.** `LeaveGroup` takes one more round trip. A client that sets no sequence keeps the old behaviour.

**Test.** `TestDelayedLeaveDoesNotEndTheNextMembership`.
