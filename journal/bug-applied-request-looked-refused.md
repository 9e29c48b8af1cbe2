# An applied request looked refused

Found by independent model testers of durability and of recorded histories.

**Symptom.** `Revoke` returned `PERMISSION_DENIED` although the device was revoked. A delivered `Send` returned only `ErrRevoked`.

**Cause.** In both cases the first reply was lost. The retry's token had expired, or its device had been revoked.

**Fix.** A `revoke` of a device that is already reported succeeds for any active sibling, whatever its token, and changes nothing. A revoked device must get no answer (P6),
so its error now also matches `ErrOutcomeUnknown`.

**Cost.** An enrolment, link or approval whose token expires between two copies is still refused. Repeating the call is safe.

**Test.** `TestRetryOfAnAppliedRevocationNeedsNoValidToken` and `TestRevocationAfterALostReplyIsAnUnknownOutcome`.
