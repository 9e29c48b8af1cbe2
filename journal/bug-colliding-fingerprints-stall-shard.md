# Colliding fingerprints stalled a group shard

**Found by** an independent model tester of limits and bad input.

**Symptom.** A stolen laptop sent 2,000 messages with chosen generation IDs, then 11,400 retries. The shard stalled for about 2 minutes, and the revocation with it.

**Cause.** `Apply` reads each record whose fingerprint matches a message's. The fingerprint was an unkeyed, invertible hash.
Fixing it showed a second collision: the epoch was added to a hash of 32 bits, so a message for epoch 2^32 matched every record of epoch 0.

**Fix.** Both hashes use a secret seed of the process. Fingerprints are only a cache, so no result changes.

**Remaining.** The first search after a group has left the cache still reads up to 2,048 records.

**Cost.** The time of the seeded hashes was not measured. No format changes.

**Test.** `TestSenderCannotMakeFingerprintsCollide` in `internal/group`.
