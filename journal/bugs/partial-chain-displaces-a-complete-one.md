# A sibling's partial chain displaced a complete one

**Found by** an independent model tester of the epoch chain.

**Symptom.** A restored phone had a gap, although a sibling with every epoch connected within its wait. Another sibling, which lacked an epoch, had answered first.

**Cause.** The phone took any element that opened for a complete transfer, and the second sibling compared leaves instead of epochs.

**Fix.** The restored device records the epochs of the inner commits that it skips, from the one that replaced its leaf. It adopts each epoch that opens,
and waits while one is missing. Each element of the chain names its credential epoch, and a sibling still answers if a transfer omits one.

**Rejected.** Recording every skipped commit. No sibling has sealed an epoch for a leaf that nobody replaced, so a thief's malformed commit would only add 5 s to its revocation.

**Cost.** If no sibling has a missed epoch, the gap is reported up to 5 s later. A transfer of 0.2.0 names no epochs, so a current sibling answers too, which takes an inner commit.

**Test.** `TestFaultPartialChainDisplacesCompleteTransfer`. It used to start the second sibling 2.8 s into the phone's 5 s wait, which a loaded machine could miss.
The phone now exits after its resync, and reads both answers when it is opened again.
