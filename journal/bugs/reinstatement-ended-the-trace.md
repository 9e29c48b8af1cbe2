# A reinstatement ended the trace of an added user

Found by an independent model tester of the operator's tools.

**Symptom.** A user whom the thief had added emptied the group, undid that from another device, and added a third user. `undo --all` missed that user.

**Cause.** The trace took a reinstatement for an addition by an unrelated member.

**Fix.** A reinstated membership keeps its origin.

**Cost.** None.

**Test.** `TestReinstatementDoesNotEndTheTraceOfAnAddedUser`.
