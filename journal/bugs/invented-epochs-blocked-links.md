# Invented derivation epochs blocked every later link

**Found by** three independent model testers: of revocation, robustness and keys.

**Symptom.** A stolen device sent 28 MB of invented epochs in state transfers. After its revocation, every `ApproveLink` failed with `TOO_LARGE`.

**Cause.** Nothing verified a transferred epoch's credential. One that claimed a distant credential epoch was never deleted, and each link transferred it.

**Fix.** A device adopts a transferred epoch only with a valid credential for its ID and key, and deletes such forged epochs from an earlier store.
Refusing transfers that the device has not asked for would add nothing: the thief can cause a resync with one malformed inner commit.

**Cost.** One signature verification for each new epoch in a transfer.

**Test.** `TestTransferredEpochNeedsValidCredential`.
