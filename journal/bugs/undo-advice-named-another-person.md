# The undo list asked to add a deactivated user

**Found by** an independent model tester of the clients.

**Symptom.** The thief removed Ama. She was deactivated, and a new employee got her name. The list said to add "ama" again, which added the new employee.

**Cause.** A group shard does not learn of the deactivation of a former member.

**Fix.** The owner's account shard marks such a removal as superseded. It has a copy of every deactivation, so the list needs no further shard.

**Cost.** A page with a change that needs an add scans those copies, because their keys have the latest name and not the ID.

**Test.** `TestFaultUndoAdviceNamesAnotherPerson` in `faulttest/connectors`.
