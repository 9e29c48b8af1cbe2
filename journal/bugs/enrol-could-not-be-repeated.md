# Enrol could not be repeated after a late failure

**Found by** an independent model tester of the SDK.

**Symptom.** `Enrol` timed out in its last round trips. The documented repetition returned `ErrAlreadyEnrolled`, and the user had no
KeyPackage.

**Cause.** The store was enrolled before the upload.

**Fix.** The store records an incomplete enrolment, which `Enrol` and `Recover` resume. `Open` ends that state, so `Recover` cannot succeed
on a store in use without revoking.

**Cost.** None.

**Test.** `TestEnrolResumesAfterTheAccountWasCreated`.
