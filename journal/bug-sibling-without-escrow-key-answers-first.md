# A device depended on a sibling's prompt answer for the escrow key

**Found by** repeated runs of `TestLinkedDeviceObtainsTheEscrowKeyThatItsApproverLacks`.

**Symptom.** A device whose approver lacked the escrow key never got it unless a holder answered within 2.5 s. An evicted period was then a gap.

**Cause.** The first transfer after a resync ended every sibling's duty to send one. Delaying the answer of a sibling without the key, the first fix, only narrowed that race.

**Fix.** A holder answers even after such a transfer, in a new inner epoch. Since the holder may be offline until it is revoked, the device also updates every leaf
whose escrow key it lacks. The new leaf has the key of the current credential.

**Cost.** One inner commit of the holder, and one commit in each group, only in accounts with such a device.

**Still open.** An eviction that precedes the update, if no holder answers (`TestFaultEvictionPrecedesTheRequestForTheEscrowKey`). There the device has run only 0.2.0, which discarded the key,
and the only holder is revoked. Senders can verify no key but the leaf's, so any other recipient would be one that the service chose. Nor can they tell such a user from one who has the key.

**Test.** `TestHolderOfTheEscrowKeyAnswersAfterASiblingThatLacksIt`, `TestLinkedDeviceReadsAnEvictedPeriodAlthoughNoHolderOfTheEscrowKeyConnects`.
