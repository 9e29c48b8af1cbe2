# `korvel device erase` deleted the keys of a device that the account lists

- **Found by** an independent model tester, by reading.
- **Symptom.** After an interrupted `link`, `enrol` or `recover` that the service had accepted, `erase` deleted the keys of an active device. An erased link request could still be approved.
- **Cause.** `Open` returns `ErrNotEnrolled` until the response is stored, and the command took that for proof that the device is not active.
- **Fix.** For a store with a link request or an inner group's creation, the command asks the service with the stored key. It refuses if the device is active or its request is pending.
- **Rejected.** Withdrawing the request. That needs a new command in the account's log and ledger, and a sibling can already revoke a linking device.
- **Cost.** Erasing such a store needs the service. An abandoned link must first be revoked, or expire after an hour.
- **Tests.** `TestEraseRefusesAnApprovedUnfinishedLink`, `TestStoreOfAnAcceptedEnrolmentIsNotErasable`.
