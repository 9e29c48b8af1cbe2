# A repeated Acknowledge deleted an unread message

**Found by** an independent model tester of the SDK.

**Symptom.** An application acknowledged an event, reopened the store and acknowledged it again. That deleted the first new
message, and `Receive` failed until the next restart. A first acknowledgement after reopening made `Receive` fail too.

**Cause.** An event named its inbox entry only by index, and `Open` continues from the highest index that remains.

**Fix.** An event also has the digest of its stored value, and `Acknowledge` deletes only an entry that matches. It removes that entry
from the queue too. A stored counter was rejected: it returns to old values when the store is restored from a backup.

**Cost.** One read of the store and two SHA-256 hashes for each event.

**Tests.** `TestRepeatedAcknowledgeAfterReopeningKeepsUnreadEvents`, `TestFirstAcknowledgeAfterReopeningDeletesTheEvent`.
