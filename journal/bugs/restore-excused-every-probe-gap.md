# One restore excused every gap of the latency probe

**Found by** a model review of the simulator.

**Symptom.** A run with a restore passed however many messages of the probe were gaps, even those sent after the restore.

**Cause.** The probe kept only the number of its gaps.

**Fix.** It records when each such message was sent. Only one between a backup and its restore is excused, by the rule that the checker applies to P9.

**Cost.** An earlier history has no such times, so its probe's gaps fail a new `check`.

**Test.** `TestOnlyARestoreExcusesAGapOfTheProbe`.
