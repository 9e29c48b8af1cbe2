# Colliding fingerprints stalled a group shard

**Found by** an independent model tester of limits and bad input.

**Symptom.** A stolen laptop sent 2,000 messages with chosen generation IDs, then 11,400 retries. The shard stalled for about 2 minutes, and the revocation with it.

**Cause.** `Apply` reads each record whose fingerprint matches a message's. The fingerprint was an unkeyed, invertible hash.
Fixing it showed a second collision: the epoch was added to a hash of 32 bits, so a message for epoch 2^32 matched every record of epoch 0.

**Fix.** Both hashes use a secret seed of the process. Fingerprints are only a cache, so no result changes.

**Remaining.** The first search after a group has left the cache still reads up to 2,048 records.

**Cost.** The time of the seeded hashes was not measured. No format changes.

**Test.** `TestSenderCannotMakeFingerprintsCollide` in `internal/group`.

**Chance collisions.** With 32 bits for the generation, 5,000 messages of a lagging sender collide with probability 0.3%, and that send scans the store. `TestLaggingSenderNeedsNoScanAndKeepsDuplicateDetection` blocks the scan workers, so it hung: in 3 of 1,500 runs at 1e6e5133, and 8 of 1,500 at 6bf999fb. Options: let the test tolerate a scan (weaker), let it choose messages that do not collide (it would need the secret seed), or hash the generation to 64 bits. With 64 bits the unchanged test passed 3,000 of 3,000 runs. A fingerprint grows from 12 to 16 bytes, in memory only; the cache, which charged 8, now charges 16. The effect on speed was not measured.
