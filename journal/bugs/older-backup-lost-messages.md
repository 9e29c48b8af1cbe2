# A backup from before nine inner commits lost messages

**Found by** an independent model tester of the SDK.

**Symptom.** A store that was restored after nine inner commits reported a gap, although a sibling was online.

**Cause.** Siblings encrypt each epoch to each [replaced leaf](../store-copies.md). That is quadratic, so they stopped after eight.

**Fix.** They also keep a chain. Each inner commit adds its unused epoch, encrypted to a fresh key pair. The private key is stored only encrypted, to the leaves
that the commit replaced and to the previous element, [except at a removal](epoch-chain-crossed-a-revocation.md). A backup opens one element with its leaf, and each element opens the next.

| Option | Decision |
|---|---|
| Raise the count | Rejected: 32 commits would put 528 ciphertexts into a record that each account change rewrites |
| Derive the key pair from the epoch, so that siblings have equal chains | Rejected: a store with one unused epoch would open every later one |
| Delete the older mechanism | Not yet: siblings and stores of 0.2.0 have only that |

**The same mistake elsewhere.** After a restore of the service had lost inner commits, the first device to resync kept its used secrets for 24 hours or
until its restart. A sibling that returned later lost new messages. That resync now counts the siblings' leaves as replaced.

**Cost.** About 1 KB and three HPKE operations for each inner commit. An earlier copy of a store together with a current one reads what was sent between them,
now for as long as the chain reaches. It ends at 128 KiB, which held 122 commits, and each commit deletes the elements older than 90 days.
Some bound is necessary, since secrets that are kept for every possible backup are never deleted.

**Tests.** `TestFaultRestoredStoreAfterNineInnerCommits`, `TestRestoredStoreOpensTheEpochChain`, `TestEpochChainIsBoundedAndOmitsARevokedDevice`,
`TestSiblingThatResyncsAfterTheRetentionReadsTheNewMessages`.

## What stayed open

[Catch-up keys](../catch-up-keys.md) have since closed both cases. The argument below overlooked that the service can store a secret outside the log.

**No sibling online** (`TestFaultRestoredStoreWithOfflineSibling`). The missing epoch came from randomness that only the overwritten store drew. If the backup and the
service sufficed to get it, a leaked backup and the log would yield every later epoch. So only a sibling can supply it, and in the test none returns.

A sibling that returns later leaves three choices, since the device cannot tell it from one that is lost:

| Option | Result |
|---|---|
| Keep the records and wait | Tried, with a timeout of an hour. `TestRestartContinuesTheWaitForATransfer` timed out: the device could not link another. It would also deliver nothing in the affected groups, so a lost sibling would stop it for good |
| Resync, and deliver the old messages when the sibling answers | Not built. Events would leave log order and contradict a reported gap, and the store would keep old group secrets with no bound |
| Wait for a bounded time, and report a gap | Built. Any bound leaves this case |

**Running copies** with no sibling online are the same case. The copy that made the commit could seal the epoch for its twin at once, but that excludes no leaked copy.
