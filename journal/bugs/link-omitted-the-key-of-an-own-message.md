# A link omitted the key of the approver's own message

**Found by** an independent model tester of the core.

**Symptom.** A new device had a gap for a message that its approver had sent during the link.

**Cause.** A sender deletes the key at the acknowledgement. The transfer could then have a cursor before the record, and no key for it.

**Fix.** During `ApproveLink` only the application of the record deletes the key. The call first applies all earlier records.

**Cost.** Such a key stays in the store until its record is applied.

**Test.** `TestFaultLinkAfterOwnSendGivesAGap`.
