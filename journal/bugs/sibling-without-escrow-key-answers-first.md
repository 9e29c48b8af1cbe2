# A device depended on a sibling's prompt answer for the escrow key

**Found by** repeated runs of `TestLinkedDeviceObtainsTheEscrowKeyThatItsApproverLacks`.

**Symptom.** A device whose approver lacked the escrow key never got it unless a holder answered within 2.5 s. An evicted period was then a gap.

**Cause.** The first transfer after a resync ended every sibling's duty to send one. Delaying the answer of a sibling without the key, the first fix, only narrowed that race.

**Fix.** A holder answers even after such a transfer, in a new inner epoch. Since the holder may be offline until it is revoked, the device also updates every leaf
whose escrow key it lacks. The new leaf has the key of the current credential.

**Cost.** One inner commit of the holder, and one commit in each group, only in accounts with such a device.

**An eviction before the update** was still a gap if no holder answered: the device had run only 0.2.0, which discarded the key, and the only holder was revoked. We had argued that senders
can verify no other key, but the leaf has a second one. Every sibling holds the leaf's signing key, unless a thief chose it, and then the escrow key serves. The inner layer is now for both.
A device that lacks the escrow key keeps the signing key when it deletes the epoch. Attestations carry this *fallback key*, and the service refuses a false one.

The approver could instead update every leaf when it links such a device. That would miss an interrupted `ApproveLink`, and later joins from earlier KeyPackages.

A deposit has 68 more bytes, and one more encryption after nine, for each evicted user. Whoever has the signing key either has the escrow key too or has chosen the leaf, so nobody new can read.

**Tests.** `TestHolderOfTheEscrowKeyAnswersAfterASiblingThatLacksIt`, `TestLinkedDeviceReadsAnEvictedPeriodAlthoughNoHolderOfTheEscrowKeyConnects`,
`TestFaultEvictionPrecedesTheRequestForTheEscrowKey`, `TestDeviceWithoutTheEscrowKeyReadsByTheFallbackKey`.
