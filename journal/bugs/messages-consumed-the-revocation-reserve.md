# Ordinary messages consumed the reserve for revocations

**Found by** an independent model tester of storage, on four nodes of which two had small disks.

**Symptom.** Messages alone took both small disks below half their reserve. Every shard on both lost its quorum, and a revocation was pending after 60 s.

**Cause.** Each shard decided for itself. One with a single low voter kept writing, and so filled the reserve that the shards with two low voters needed.

**Fix.** A leader's heartbeat says whether its shard has no quorum without its low voters. A low node that hears this for any shard tells the leaders of
all its shards, which then refuse ordinary writes too. A node that is already full does not, since it has no reserve left to protect.

**Rejected.** Stopping at any low voter lets one small disk stop the cluster. Letting a low follower drop entries while it is not needed only postpones
them: it must store the whole backlog before it can store a revocation.

**Cost.** With two low nodes in one shard, every shard on either refuses messages.

**Test.** `TestNoShardConsumesAReserveThatAnotherNeeds` in `internal/cluster`.
