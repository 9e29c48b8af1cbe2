# The service could name its own key for a deposit

Found by an earlier model review of release 0.2.0.

**Symptom.** A proxy marked records `needs_deposit`, named its own key for an invented user, and decrypted the messages although `IssuerKeys` was pinned.

**Cause.** Devices encrypted an epoch's keys to whichever keys the service listed.

**Fix.** An inner layer is encrypted to the key of a leaf whose eviction the sender has verified. [eviction-escrow.md](../eviction-escrow.md#verifying-users-and-keys) has the options and costs.

**Test.** `TestHolderOfEveryServiceKeyOpensNoDeposit`.
