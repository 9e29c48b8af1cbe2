# Recover was refused after an unapproved link

**Found by** an independent model tester of the SDK.

**Symptom.** A user with no device left tried to link, and then to recover with the same store. That failed with `ErrAlreadyEnrolled`.

**Cause.** The recovery reused the link's device key, which the account listed as linking for an hour.

**Fix.** A recovery draws a new key if the store has a link request. It has no cost.

**Test.** `TestRecoverAfterUnapprovedLink`.
