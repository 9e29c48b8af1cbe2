# A deposit in flight left its epoch open

Found by an earlier model review of release 0.2.0.

**Symptom.** A recipient was revoked while a deposit was in flight. The discarded request held the keys of messages sent after "done".

**Cause.** A change of the recipients closed the epoch only if a deposit was stored.

**Fix.** Removing a recipient always closes it.

**Cost.** One commit for each such change.

**Test.** `TestRemovingARecipientEndsAnEpochWhoseDepositIsInFlight`.
