# Recover succeeded and revoked nothing

**Found by** an independent model tester of sign-in.

**Symptom.** A user was created again at the provider, with a new subject. `Recover` enrolled an empty account, and the lost laptop stayed active.

**Cause.** A recovery without an account was treated as an enrolment.

**Fix.** The leader refuses it with `NOT_FOUND`, before it reassigns the name or tells the device another user ID. The SDK returns `ErrNotEnrolled`.
A first version made an exception in restored clusters, for users whose enrolment was lost. Another model tester showed that it brought the bug back
in any cluster that was ever restored. Now only an account that a group has reported can be recovered. Other such users have nothing to keep, and enrol.

**Cost.** An application that called `Recover` for a first device must call `Enrol`.

**Test.** `TestRecoverCreatesNoAccount` and `TestFaultRecoverRevokesNothingInRestoredCluster`.
