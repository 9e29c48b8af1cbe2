# `ReplaceMembers` failed after a concurrent leaf update

Found by an independent model tester of membership calls.

**Symptom.** The call returned `ErrKeyPackageRejected` if its target linked a device and sent meanwhile.

**Cause.** The new leaf was newer than the claimed KeyPackage. That error is local and names no user, so nothing claimed again.

**Fix.** The call reads the leaves again, and starts over if one has changed.

**Cost.** Each new attempt claims KeyPackages again.

**Test.** `TestReplacementClaimsAgainAfterAConcurrentLeafUpdate`.
