# A promoted learner lacked a verification epoch

**Found by** a model that read the verification code.

**Symptom.** A learner was down while node 3 verified its disk, and was then promoted without node 3's [epoch](copied-machine-votes-again.md). By reading, it could have formed a quorum with a former copy of node 3.

**Cause.** A replica got the epochs when it was created, but a verification waits only for voters and proposed voters.

**Fix.** The leader sends the epochs just before the promotion instead, and proposes it only while the learner has confirmed all of them.

**Cost.** One round trip and a tick for each promotion, in a shard that has had a verification.

**Test.** `TestLearnerStoresMissedEpochsBeforeItsPromotion` in `internal/cluster`.
