# One `Send` across a restore was delivered twice

**Found by** an independent model tester of the core.

**Symptom.** Bob received a message whose reply was lost. The cluster was restored while Alice's call still waited. It returned success, and Bob had the plaintext at two sequences.

**Cause.** The restored group refuses the retry with `WRONG_EPOCH`. The SDK took that as final and encrypted again, but the refusal says nothing about the lost history.

**Fix.** If a transmission had no reply and the message is then refused, `Send` reads the group's head. If a restore has followed the message's cursor, or the user cannot
read up to that cursor, it returns `ErrOutcomeUnknown`. This needs no change of the protocol, and also covers `NOT_MEMBER` after a lost addition.

**Not changed.** `SendWithKey` promises a message in the log, so it sends a lost one again, and a member who has the lost copy gets both. Receivers could drop the second
only with a message ID inside the ciphertext, which is a new format.

**Cost.** A `Send` that is in flight when the nodes stop for a restore fails, even if nobody received it. Any other refusal after a lost reply takes one more round trip.

**Test.** `TestFaultSendAcrossARestoreIsDeliveredTwice` in `faulttest/history`, and a rule of its checker.
