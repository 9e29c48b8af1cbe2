# A change of leader, or a gateway's stop, lost wakes

- **Found by** a model-written scenario of a rolling restart, and an independent model tester of the connectors.
- **Symptom.** A phone was never woken for a message that was waiting for its wake interval, or whose push it had not confirmed.
- **Cause.** Only one leader's or one gateway's memory had the wake.
- **Fix.** Every replica remembers the groups and accounts that were active in the last interval plus 20 s. A new leader repeats them, and an account's new leader asks
  the group shards to do so. A leader that steps down also sends its pending wakes to the next, because a rolling restart empties each replica's memory in turn.
  When a gateway's stream ends, the account's leader checks that gateway's recipients of the last 3 minutes again.
- **Rejected.** A replicated entry for each wake, which costs a write for each delivery.
- **Cost.** Those events repeat wakes that were already posted, and wake devices that had read their messages and disconnected. Followers update a map for each message. A crash still loses an older wake.
- **Test.** `TestWakeSurvivesACrashOfTheAccountsLeader`, `TestWakePhoneAcrossARollingRestart`, `TestFaultGatewayStopLosesUnconfirmedWake`.
