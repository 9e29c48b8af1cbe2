# A Send across a restore denies a delivered message (open)

**Found by** an independent model tester of the fix for duplicates across a restore.

**Symptom.** The reply to Alice's `Send` is lost. Bob reads the message and removes her, and a restore follows. Her call returns `ErrNotMember` instead of `ErrOutcomeUnknown`.

**Cause,** by reading. The restore repeats the removal, so the head that she may read shows no later incarnation.

**Not tried.** Comparing the account's incarnation, which every restore raises.

**Test.** `TestFaultSendAcrossARestoreDeniesADeliveredMessage` in `faulttest/history`, an expected failure.
