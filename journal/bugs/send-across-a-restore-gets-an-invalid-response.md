# A `Send` across a restore failed with an invalid response

**Found by** models that examined release 0.2.0.

**Symptom.** The call returned "invalid response from the service" instead of a documented error.

**Cause.** A restore had ended the sender's membership or lost its rejoin, so the head that the group reported was behind the device's cursor.

**Fix.** The device no longer takes that answer as invalid. It rejoins, or returns `ErrNotMember`.

**Cost.** None.

**Test.** `TestSendAcrossARestoreThatTheAccountsIndexHasNotShownYet` in `internal/deviceengine`, and `TestSyncGroupDuringARestoreThatLosesARejoin` in `internal/e2e`.
