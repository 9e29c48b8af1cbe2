# Recover succeeded and revoked nothing

**Found by** an independent model tester of sign-in.

**Symptom.** A user was created again at the provider, with a new subject. `Recover` enrolled an empty account, and the lost laptop stayed active.

**Cause.** A recovery without an account was treated as an enrolment.

**Fix.** The leader refuses it with `NOT_FOUND`, before it reassigns the name or tells the device another user ID. The SDK returns `ErrNotEnrolled`.
A first version also refused users whose enrolment a restore had lost, whom the operator tells to recover. In a restored cluster a recovery therefore
still creates an account whose name no other has.

**Cost.** An application that called `Recover` for a first device must call `Enrol`.

**Test.** `TestRecoverCreatesNoAccount`.
