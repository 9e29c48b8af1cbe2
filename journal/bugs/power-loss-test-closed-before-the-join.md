# The test of a device's power loss closed it before the join

- **Found by** the fault test `TestHeldDevicePowerLoss`.
- **Symptom.** It failed occasionally, with a "joined" event in round 0.
- **Cause.** The set-up called `Sync`, which may precede the account's entry for a new group, as its comment says. In 300 set-ups, 38 closed the
  device before its join. None had reported a join that the store lacked, so the product was right.
- **Fix.** The set-up calls `SyncGroup`. The assertions are unchanged.
- **Cost.** None: only a test changed.
