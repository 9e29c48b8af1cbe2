# The status was healthy during a one-way cut

**Found by** an independent model tester of storage.

**Symptom.** Node 2 could not dial its peers. `membership status` exited with 0, so a rolling restart stopped node 1, and sends failed.

**Cause.** The status used only each replica's view of itself. Node 2 still heard its leaders.

**Fix.** A leader reports the voters that have been silent or behind for 20 ticks (2 s). A shorter time would make the
status flap after each election. Every replica also reports the voters that it reaches only through a relay, because
stopping that relay would stop the shard.

**Cost.** A restarted node is healthy only once it has caught up.

**Test.** `TestStatusReportsVoterThatCannotAnswerItsLeader` in `internal/cluster`.
