# A commit during a deposit caused a false `MemberEvicted`

**Found by** an independent model tester of the latest fixes, once, in a history under gateway faults. The second symptom was that tester's untried lead.

**Symptom.** A device reported one `MemberEvicted` twice. If the commit removed the evicted user, `MemberEvicted` followed `MemberRemoved`, and an application showed that reader for good.

**Cause.** A sender that did not see an eviction downloads the evidence. If it applied a removal meanwhile, it rightly did not store the result, but still reported it, with no record of having done so.
The event and that record were also two writes, so a crash between them repeated the event (by reading).

**Fix.** If the epoch has changed since the verification, `reportRecipients` requires that each recipient is still among the stored evictions and has no leaf. Otherwise the deposit fails
with `ErrWrongEpoch`, and `Send` tries again. The event and the record are one write.

**Rejected.** Verifying again after any commit: in a busy group, a user whose eviction cannot be verified would have starved the sender.

**Cost.** In that race, the message waits 2 s for the deposit that is not made.

**Test.** `TestCommitDuringTheFirstDepositCausesNoFalseEvent` holds back the evidence in a proxy, and showed both symptoms.
