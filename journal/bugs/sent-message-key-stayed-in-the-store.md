# A sent message's key stayed in the store

**Found by** an independent model tester of key handling.

**Symptom.** After 11 of 50 runs of `korvel device send`, the store decrypted the sent message.

**Cause.** The key was deleted only when the message's record arrived, which raced `Close`.

**Fix.** The acceptance deletes it.

**Cost.** One more encoding of the group's state for a message whose reply precedes its record.

**Test.** `TestStoreCannotDecryptAnAcceptedMessage`.
