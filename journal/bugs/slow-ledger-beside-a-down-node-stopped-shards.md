# A slow ledger volume beside a down node blocked a revocation

**Found by** an independent model tester of the nodes.

**Symptom.** One of three nodes was killed, and another's ledger volume was slow. A revocation was not done after 60 s, and shards were "waiting for a majority of the ledger directories".

**Cause.** A new leader reads a majority of the ledgers before it serves. A read follows the directory's writes in progress, and each attempt was abandoned after 1 s.

**Fix.** After 1 s the leader still decides if it has a majority. Otherwise it waits up to 10 s for the missing answers, and repeats the failed calls meanwhile.
With syncs of 1.5 s, the revocation took 8.6 s. The tester's run with 3,000 groups was not repeated.

**Cost.** A call that gets no reply is repeated after 10 s instead of 1 s.

**Test.** `TestFaultSlowLedgerVolumeBesideADownNodeStopsShards`.
