# A restarted replica needs a witness

**Problem.** A matching high-water mark proves that a disk is the one that its machine last wrote, not that no copy of it has run elsewhere. Two former machines
[formed a second quorum](bugs/machines-copied-together-form-a-quorum.md) while the third node was unreachable, and served a revoked device. That entry calls the case unfixable, because
the two runs look the same to the former machines. They do only as long as all evidence is on the nodes.

**Decision.** A restarted replica runs Raft only after answers from all voters, or from an intact majority of which one runs or which the [archive](archive-chunks.md) confirms.
Each of those would know the epoch of a verified copy.

| Option | Result |
|---|---|
| A witness among the peers only, without an archive | Built first, and passes the test. But two restarted nodes then wait for the third, also if its disk is empty, and nothing can rebuild it. Three tests of package `cluster` timed out, so it was not released alone |
| Any Raft message as a witness | It saves a round trip. Rejected by reading: a removed leader that was paused still sends heartbeats to a lagging former copy |
| One running voter of the applied membership | The model has a counterexample: the voter's removal is committed, but only pending in the two former logs. So the rule holds for each pending membership too |
| Wait for every answer, or 3 s | A paused node would delay each restart. The replica starts at the first sufficient set of answers, and only its campaigns wait for the rest |

**A superseded copy's answer.** `summarizePoll` did count it, as it counted every answer that was not stale. I first meant to treat such a voter as absent. That fixes nothing: the copy
learns of its successor, becomes unverified, and must then count, or two old disks beside a current one would wait for each other for ever. The answer now counts as one that is not intact,
which sends the verification to the archive.

**Wrong guess.** I expected the model to need a majority beside the running witness. With three or four voters it finds no counterexample without one. The rule stays for five replicas, which the model lacks,
and costs nothing, since a shard needs that majority to serve.

**Tests.** `TestFaultIsolatedFormerMachinesFormASecondQuorum`, `TestFormerMachinesServeNothing`, `TestWitnessRule` and `TestSupersededCopyDoesNotVouchForADisk`.
