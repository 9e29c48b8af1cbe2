# A Send that failed in its repair or deposit could still be delivered

**Found by** a model review of the send path.

**Symptom.** `Send` returned `ErrQuotaExceeded`, which means "not applied", although a delayed copy of its request was logged. If the repair failed
with a code that is final for a message, such as `EXPIRED`, `Send` encrypted again and the text was delivered twice.

**Cause.** `REPAIR_REQUIRED` and `ESCROW_REQUIRED` are not final: another member's repair or deposit lets a copy apply. The errors of the work that
follows them were returned as the message's own. A refusal of the repetition by the gateway had the same defect, as did that of `SendWithKey`'s stored request.

**Fix.** After such a refusal, only the group's own answer to the same request is final. A conflict in the repair repeats that request, and every other error
comes with `ErrOutcomeUnknown`.

**Not built.** A final `REPAIR_REQUIRED` would have to close the epoch, which costs a commit even where the repair turns out to concern nobody.

**Cost.** `ErrOutcomeUnknown` also accompanies some errors for which no copy exists.

**Test.** `TestSendIsNotRefusedOrRepeatedWhileACopyCanApply`, `TestRefusedRepetitionOfAKeyedSendHasAnUnknownOutcome`. A proxy injects the refusals.
