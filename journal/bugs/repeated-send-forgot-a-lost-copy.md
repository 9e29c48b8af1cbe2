# A repeated SendWithKey forgot a lost copy

**Found by** an independent model tester of the fix for calls across a restore.

**Symptom.** Bob read Alice's message, and a restore lost it. He removed her while her repeated `SendWithKey` was transmitting a new copy. That call returned
`ErrOutcomeUnknown`, and every later one only `ErrNotMember`, which means that nobody has the message.

**Cause.** The new request replaced the only record of the lost copy in the device's store. By reading, it also replaced a request that had got no reply before a restore.

**Fix.** The entry keeps the sequence of that earlier transmission in `earlier_sequence`, and a repetition looks for a restore since then.

**Cost.** One optional field in the entry, which earlier versions ignore.

**Test.** `TestFaultRepeatedSendWithKeyForgetsALostCopy` in `faulttest/history`. No test covers the request without a reply.
