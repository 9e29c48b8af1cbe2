# A revoked device's commit without a path caused no repair

Found by an independent model tester of revocation.

**Symptom.** A stolen laptop added a user by a commit with a wrong membership tag. After "done", that user and the owner's phone sent, and an offline colleague got a gap for every message.

**Cause.** The service remembered only commits with a path. Every earlier member fails on a wrong tag, but a joiner cannot check it. A sibling that saw the wrong tag only resynced.

**Fix.** Every commit counts until a sibling has verified it. A sibling that finds a wrong membership tag repairs the group.

**Cost.** Siblings also report the verification of each other's Adds. An honest Add that none has verified before the theft now costs the repair of the earlier members too.

**Test.** `TestRevokedCommitWithoutAPathRequiresTheRepairOfEarlierMembers`.
