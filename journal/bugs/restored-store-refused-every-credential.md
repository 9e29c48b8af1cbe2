# A restored store refused every credential

**Found by** an independent model tester of the clients.

**Symptom.** An account of 0.2.0 got its escrow key after the phone's backup. With the tablet offline, the restored phone made an inner
commit every 2 s and could not send.

**Cause.** A device refuses a credential whose escrow key it lacks, and the service puts the common key into every credential.

**Fix.** A device signs each escrow key that it names, and the service lists that signature with the device. A restored store verifies it at
its resync, and accepts that key. Letting the committer end the common key would give the thief that choice, and accepting any key after a
resync would give it to the service. Until a sibling's transfer, the store still cannot open a deposit.

**Cost.** One signature for each reservation and inner commit.

**Test.** `TestStoreFromBeforeTheEscrowKeySendsWithoutSibling`.
