# The latency probe failed a run with a restore

**Found by** CI.

**Symptom.** `TestRestoreOfARevocationIsChecked` reported failed messages of the probe. Its workload failed so in 13 of 16 runs, eight at a time on four cores.

**Cause.** A `Send` that a restore interrupts [returns `ErrOutcomeUnknown`](send-across-a-restore-was-delivered-twice.md). All 21 failed messages had that error.
The probe still expected `Send` to repeat the message. The workload's traffic already used `SendWithKey`.

**Fix.** In a workload with a restore the probe calls `SendWithKey`. No error is excused: each message must still be acknowledged, and be delivered or rolled back.

**Cost.** None in the product. In those workloads the probe's latency includes storing the key, which was not measured.

**Test.** `TestRestoreOfARevocationIsChecked`.
