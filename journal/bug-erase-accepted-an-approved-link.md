# `korvel device erase` accepted an approved link

- **Found by** an independent model tester, by reading.
- **Symptom.** After an interrupted `link` that a sibling approved, `erase` deleted the keys of a device that the account lists as active.
- **Cause.** `Open` returns `ErrNotEnrolled` until the Welcome is stored, and the command took that for proof that the device is not active.
- **Fix.** For a store with a link request, the command asks the service with the stored key, and refuses if the device is active.
- **Cost.** Erasing such a store needs the service. A request can still be approved after its store was erased, and an interrupted `enrol` or `recover` is not checked.
- **Test.** `TestEraseRefusesAnApprovedUnfinishedLink`.
