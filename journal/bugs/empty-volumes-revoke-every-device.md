# A start on empty volumes stopped every device

**Found by** models that examined release 0.2.0.

**Symptom.** After all nodes started once without their volumes, devices got `ErrRevoked`, after which applications delete the store.

**Cause.** A device took an unknown key as the loss of its enrolment.

**Fix.** The service makes that refusal final only after a `resume`, and [receipts](../history-receipts.md) fence the empty cluster.

**Cost.** Devices wait instead of stopping while the cluster lacks their key. [Receipts](../history-receipts.md) have their own costs.

**Test.** `TestDevicesSurviveAStartOnEmptyVolumes` in `internal/e2e`.
