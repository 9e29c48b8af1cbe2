# `SendWithKey` confirmed a message that a restore had lost

Found by an earlier model review of release 0.2.0, and again by an independent model tester of recorded histories.

**Symptom.** After a restore had lost a message together with its sender's join, the repeated call succeeded and sent nothing.

**Cause.** The SDK recognised a loss only by the `RESTORE` record, which that user could not read.

**Fix.** A message also counts as lost if it is missing and the head is below it or in a later incarnation.

**Cost.** Not measured.

**Test.** `TestIdempotencyKeyRepeatsAMessageLostWithARejoin`.
