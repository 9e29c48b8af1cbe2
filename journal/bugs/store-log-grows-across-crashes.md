# The store's log grew across crashes

- **Found by** an independent model tester of the store, as a failure of `TestHeldDevicePowerLoss`.
- **Symptom.** After about 90 power losses the device fell behind. In a second run it filled its disk of 128 MiB.
- **Cause.** The fix for deleted values turned off SQLite's automatic checkpoints. The writer's first came a second after `OpenSQLite`,
  so processes that were killed sooner only appended to the log.
- **Fix.** The writer makes a checkpoint before its first write.
- **Cost.** The first write after a crash waits for that checkpoint.
- **Test.** `TestLogDoesNotGrowAcrossCrashes`, and `TestHeldDevicePowerLoss`.
