# The epoch chain continued across a revocation

**Found by** an independent model tester of the [epoch chain](older-backup-lost-messages.md).

**Symptom.** A revoked laptop's keys and a later copy of the phone's store decrypted a message from after the revocation, whose keys the phone had deleted.

**Cause.** The element of the Remove was encrypted to the previous element's key, which the laptop had opened. A stolen sibling could also choose that key
and its expiry, in a link or a transfer. In the older list of replaced leaves, it could pass its own key off as a leaf of the phone.

**Fix.** A device encrypts only to two kinds of key:

- A chain key that it generated itself, with no removal since. A link of this device or its own resync counts as a removal, since either may hide one.
- A leaf that a remaining device has signed. A replaced leaf carries its LeafNodeTBS and signature, which are verified on adoption.

A removal also deletes adopted recipients that are current leaves, or a thief could have later epochs encrypted to a key in the phone's own store. Adopted times are clamped to the present.

| Option | Decision |
|---|---|
| Delete the chain at a removal | Rejected: revocations are the commonest reason why a backup needs it |
| Delete only adopted leaves at a removal | Rejected: a newer sibling could not serve a backup |
| One chain for each device | Rejected: an adopted chain key still cannot be verified |

**Cost.** 128 KiB hold 122 commits instead of 183. A removal or an adoption adds one ciphertext for each leaf in the chain. Leaves that 0.2.0 recorded are unsigned,
so they are not adopted. Deleting them and the observed current leaves at a removal [lost messages](removal-deletes-sealed-epochs.md).

**Tests.** `TestLeafOfARevokedDeviceOpensNoLaterEpoch`, `TestNoEpochIsSealedToAKeyFromARevokedDevice`.
