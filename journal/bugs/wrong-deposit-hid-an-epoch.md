# One member's wrong deposit hid an epoch from evicted users

**Found by** an earlier model review of release 0.2.0.

**Symptom.** A member deposited wrong keys. The other members' acknowledged messages of that epoch were a gap for the evicted user.

**Cause.** Only an epoch's first deposit was stored, and only its recipients can check it.

**Fix.** The leader refuses a message until its own device has deposited in that epoch. The reader tries the first deposit, and asks for those of the
sender only if that fails. It remembers the digests of an epoch's messages, since a second deposit would otherwise decrypt a replay.

| Other option | Verdict |
|---|---|
| One deposit for each user | A thief would hide its siblings' messages |
| Senders recompute a deterministic deposit | Not built. It needs the same list and CPU time, and a seed that outlives the consumed message keys |

**Cost.** Each sending device now pays in each epoch what only the first did: a round trip, the verification of the evictions, and a deposit that the service stores.
[That is](../eviction-escrow.md#measurements) about 1 KB for one evicted user and 240 KB for 400. A group with an evicted user is screened in the store, not in the cache.
The effect under load is not measured.

**Still open.** A client that cannot deposit depends on the first deposit. Refusing its messages would exclude other implementations.

**Test.** `TestFaultWrongDepositHidesAnEpoch`, `TestWrongDepositsHideNoMessageOfAnotherDevice`, `TestSecondDepositDecryptsNoReplayedMessage`.
