# A recovered device skipped its first usable join

**Found by** an independent model tester of the SDK, and again by one of the core, with a repair as the trigger.

**Symptom.** A device recovered its account and closed. Colleagues sent, and then replaced the user's leaf. The messages in between were gaps in up to 150 of 150 groups.

**Cause.** The device tried only the earliest join that it had missed, which preceded the recovery, and the latest.

**Fix.** It tries them in order. After 64 unusable ones it takes the latest, because a stolen sibling can add any number and each can cost a tree.

**Cost.** A few requests for each unusable join.

**Test.** `TestRecoveredDeviceReadsFromItsFirstUsableJoin`.
