# A device with only short connections deleted no derivation epoch

**Found by** an independent model tester of key handling.

**Symptom.** After eight connections of at most 20 s, a store still opened an old Welcome.

**Cause.** Maintenance first ran 30 to 60 s after each authentication.

**Fix.** It first runs within 5 s, and at the end of `Sync`.

**Cost.** One more pass over the groups in memory for each connection and `Sync`.

**Test.** `TestShortConnectionDeletesUnusedEpochs`.
