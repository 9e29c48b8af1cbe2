# A recovered user stayed evicted and lost messages

**Found by** an independent model tester of the core.

**Symptom.** A device closed right after its recovery. Up to 150 of 150 later messages were gaps.

**Cause.** The rejoins were background work, and a recovered device lacks the escrow key of the evicted leaves.

**Fix.** `Recover` returns only after it has rejoined those groups.

**Cost.** `Recover` takes that much longer, and waits for those groups' shards. After a timeout it can be repeated, and `Open` works too.

**Test.** `TestRecoverReturnsAfterRejoiningEvictingGroups`.
