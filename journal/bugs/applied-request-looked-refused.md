# An applied request looked refused

Found by independent model testers of durability and of recorded histories.

**Symptom.** `Revoke` returned `PERMISSION_DENIED` although the device was revoked. A delivered `Send` returned only `ErrRevoked`.

**Cause.** In both cases the first reply was lost. The retry's token had expired, or its device had been revoked.

**Fix.** A `revoke` of a device that is already reported succeeds for any active sibling, whatever its token, and changes nothing. A revoked device must get no answer (P6),
so its error now also matches `ErrOutcomeUnknown`.
An enrolment, link request or approval with a refused token likewise succeeds, and changes nothing, if the account shows that this device's copy was applied.

**Cost.** One linearizable read for each refused sign-in.

**Test.** The four `TestRetryOfAnApplied…` tests and `TestRevocationAfterALostReplyIsAnUnknownOutcome`.

## A refusal inside the reply to a retransmission
The router converted only Go errors after a lost reply. A service also refuses inside its `Response`, which the router cannot read, so a raw client got `UNAVAILABLE` for an accepted message.
The router now sets a flag in the call's context, and the gateway and `Stub` convert the refusals that are not final for every copy. The gateway's repetition for an evicted chunk sets it too.
Decoding in the router was rejected, since chunked replies have another type. A forwarded claim and an unconfirmed deactivation also called a possible effect `UNAVAILABLE`.
